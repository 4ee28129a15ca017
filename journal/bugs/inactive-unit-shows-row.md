# A nearly inactive unit showed exact rows without consent

**Status.** Fixed.

**Found by.** The independent `release-fixes` test. Release 0.3.0 has it too.

**Symptom.** A bank divided each first-layer unit's change of weights by its change of bias. After a warm start from its own model, that
gave 23 fraud rows of other banks with all 10 columns within 1%. With `standardize = false` and 4,096 units, it gave 3.

**Cause.** The [bound](../release-bound.md) counts the rows of the whole model, but a unit sums only the rows that activate it. The boundary
search missed it: its warm starts were mild, its inputs standardized, and 23 rows were below the noise of its share.

**Fix.** A private job with a server `relu` needs consent if it has a warm start or unstandardized inputs. Counting each unit's active rows
on shares would keep such jobs private. It adds work to every step, and was not built.

**Cost.** Monthly retraining of a private model with a hidden layer needs every bank's consent.

**Test.** `test_units_that_may_start_inactive_need_consent`.
