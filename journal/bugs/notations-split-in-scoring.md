# A trained number in another notation is scored as another category

**Status.** Fixed by a refusal for a currency. No fix is possible for another unit or for rounding.

**Found by.** The independent `inputs` test.

**Symptom.** A trained fraud value scored 1.00, and its other notation 0.55 to 0.60: `10` and `10 EUR`, `1709251200` and `1709251200000`, `0.1234567` and `0.123457`.

**Cause.** Each pair has two canonical texts, and scoring accepted any text or number in a column that was trained on only numbers.

**Fix.** If the model's `column_forms` show only numbers, `predict` refuses a number with a currency symbol or one of 18 currency codes, and ONNX marks its row.
No such cell was trained on, so the refusal loses no learned category. Other new texts, like `UNKNOWN`, and the models of earlier releases are scored as before.
Training cannot refuse the pair, because a column of vouchers can have both `10` for a percentage and `10 EUR`. A validation file is compared only by the forms of training, so it is not refused either.

**Why the other two remain.** Each has an ordinary counterpart with equal bytes in training and in scoring, which must be accepted as a category of its own.

| Cell beside the trained value | Equal value | Distinct value | Rule tried on generated values |
|---|---|---|---|
| `1709251200000` beside `1709251200` | The time in milliseconds | A new 13-digit merchant number among shorter ones | Refusing or dividing whole seconds from 2001 to 2033 hit 8 of 100,000 random 13-digit identifiers, and one refused row fails a file |
| `0.123457` beside `0.1234567` | An export with six digits | The rate 0.1234570, whose shortest text this is. Every tenth value with seven decimals looks rounded | Rounding to six digits merged 19,778 such rates into 18,098, and 1,990 latitudes into 1,282 |

A model keeps only buckets, so scoring cannot test whether the longer or shorter text was trained on. Both stay [cells with two readings](../../docs/data-files.md#cells-with-two-readings).

**Test.** `test_scoring_refuses_the_forms_that_conflict_with_training`.
