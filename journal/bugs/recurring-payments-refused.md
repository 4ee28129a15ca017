# Standing orders were refused as a copy

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** A monthly batch of 25 orders refused a table of 30,075 rows. A small overlap of parts could also hide a copied range.

**Cause.** Any repeated range of 20 rows was an error, and the rows' hash omitted the split key.

**Fix.** The range must be a quarter of the table and follow its original, and the hash includes the key.

**Cost.** Other ranges are warnings again.

**Test.** `test_standing_orders_are_no_copy`, `test_small_overlap_of_parts_does_not_hide_a_copied_range`.
