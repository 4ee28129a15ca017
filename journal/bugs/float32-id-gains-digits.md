# A float32 ID gained digits

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** 12.34 was written as 12.34000015258789.

**Cause.** It was cast to float64 before it became text.

**Fix.** Fractions keep their type.

**Cost.** None.

**Test.** `test_id_has_a_notation_that_depends_on_no_other_id`.
