# An evaluation scored reordered training rows as new

**Status.** Fixed.

**Found by.** The independent `suspects` test.

**Symptom.** With one bank's file reversed, all 4,000 trained rows were scored without a message.

**Cause.** The only fingerprint depended on the order.

**Fix.** The setup also releases 20 bits of the sum of the rows' hashes, which ignores their order and banks. One added or removed row [still
hides the overlap](evaluation-of-overlapping-rows.md), and so does a model of 0.3.0, which has no such fingerprint. A sketch that estimates an overlap was rejected on paper: a
linear one gives the hash of any row that two runs differ by, and 256 sign bits let a bank test a row of a 100-row bank at about 1.3
standard deviations.

**Cost.** The banks learn 20 more bits, and each earlier run gives a false refusal with a probability of 2 in a million instead of 1.

**Test.** `test_evaluation_refuses_the_trained_rows_in_another_order`.
