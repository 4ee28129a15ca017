# Exact doubles were refused as rounded

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** `8.725622E7` was refused as a key and as a category.

**Cause.** An omitted trailing zero counted as rounding.

**Fix.** The longest number of the batch gives the writer's precision, and six digits must be missing in total.

**Cost.** A few slightly rounded cells pass.

**Test.** `test_java_notation_without_trailing_zeros_is_exact`.
