# The sum of the row weights counted the fraud rows

**Status.** Fixed before any release.

**Symptom.** Every bank received the exact sum of all training weights, and knows the row count. With the usual weights after downsampling, such as 1 for fraud
and 10 for other rows, these give the number of fraud rows. With two banks, each learned the other's, also in a private job.

**Fix.** A bank needs the sum only to refuse a mean below `max_weight / 256`. The servers cap it at that minimum on shares. The number of rows below that
weight is still released, because the private minimum needs it.

**Test.** `test_banks_learn_no_weight_sum_above_the_minimum`.
