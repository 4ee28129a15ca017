# `predict` refused a CSV file that training had accepted

**Status.** Fixed.

**Found by.** The independent test of the fixes to tables.

**Symptom.** With amounts like `63,511` and weights like `0,5`, `predict` said that the comma may be a thousands separator.

**Cause.** Only the weights showed the decimal mark, and `predict` does not read them.

**Fix.** If the inputs' marks are all ambiguous, `predict` also searches the label and weight columns that the file has.
It does not if the inputs have no mark, which would cost every such file a further pass. A category like `1,50` is then still refused.

**Test.** `test_scoring_takes_the_decimal_mark_from_the_weight_column`.
