# Distinct codes of two banks became one category

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** In a hashed column without a `type`, one bank's `007` and another's `7` scored alike, as did `F` and `N`.

**Cause.** Each cell's type is inferred, and no bank sees the other's spelling.

**Fix.** Each bank adds flags for its spellings to the setup sum: the words for 0 and 1, and each length of number with each count of leading zeros.
The servers reduce them on shares to two bits per column. A conflict ends the run with a message that names `type`.

**Rejected by reasoning.** Giving `007` and `7` two categories, as the first test asked, splits the code of a bank whose export dropped its zeros, and the two cases have the same bytes.
A flag per code instead of per length needs a sketch as large as the column's values.

**Cost.** 221 words per untyped hashed column in the setup. Banks that pad one number differently must set `type = "integer"`, which gives the earlier categories.
The model keeps no spellings, so `predict` still reads `007` as `7`.

**Over 1,000 distinct cells.** The first fix skipped such a table, because hash collisions are expected there. The test of clients and connectors then merged all 3,000 codes of two banks without a message.
Now a padding counts there if it has 1% of the table's rows, so one shop named `007` still refuses nothing. The scan of 500,000 rows with almost only distinct codes took 2.0 to 2.1 s instead of 1.6 to 1.9 s, on a loaded machine.

**Test.** `test_distinct_codes_of_two_banks_are_distinct_categories`, which now requires the refusal and distinct categories with its remedy, and `test_cluster_compares_the_spellings_of_two_banks`.
`test_paddings_of_over_1000_distinct_codes_are_compared` and `test_single_collisions_among_over_1000_distinct_codes_are_accepted`.
