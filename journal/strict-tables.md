# Refusing doubtful tables by comparing whole columns

**Problem.** Independent tests of 0c1e8b0 found about twenty inputs that gave a wrong model or score without a message. Most had one cause:
a cell was classified alone, by a list of notations, and whatever the list lacked was text. Others were warnings about data that was certainly wrong.

**Compatibility.** A new category version would have changed hashes, ONNX graphs and warm starts. The category version stays 4, and the new readings and refusals belong to setup version 7.

The first version applied them in `predict` to every model, on the guess that each only turned a value into a refusal or the reverse. That was wrong: a date format that now matched, `min_years` and a downloaded
options file changed stored models' scores, and some refusals had no remedy. Now the model's rules decide, and a warm start inherits them as `reader_version`. Inferring them from the run's setup version failed for a chain of warm starts.

## A key that follows the label

| Option | Result |
|---|---|
| Refuse the weight column in the job file | Misses a chargeback flag, and makes a stored model with such a job unreadable. The scan refuses that name instead |
| Require many distinct keys | Refuses a key of 12 months, and accepts a chargeback ID that is null in every other row |
| A chi-squared test of the label against the side | Fraud clusters on cards, so ordinary card keys fail it |
| An odds ratio | 99.99% against 99.8% legitimate rows is a ratio of 20 |
| **Refuse a group that one class dominates** | Chosen |

The groups are the held-out rows, the other rows, the rows with a key, and those without one if they are most of a class. A class dominates if it is half of the group,
three times its share outside, and beyond chance at 1e-6. Then the group's size estimates that class's count. The other options were rejected by reasoning, and not built.

The first version still leaked. A silo whose table is refused tries earlier setup versions, in case its run is an old one, and that hello had the count.

## Dates

| Option | Result |
|---|---|
| Add notations to `REGIONAL_DATE_PATTERN` | The list had the month names of nine languages, and still missed Chinese. A wider pattern per cell refuses a version like `1.3.24` |
| Compare the banks' forms in the setup sum | The sum hides all forms of a column with any text, so that it does not depend on the cut into banks |
| **At scoring, compare with the trained column** | A column of only dates or only durations refuses every other form. It needs no notation |
| **In training, count each column's date-like texts** | Three numbers that form a date, or a day and a year around any word. Refused at 90% of the texts with digits, and 10% of all texts |

Version numbers and weeks also have these shapes, so a two-digit year or an unknown word needs 20 different days. It needed two different words too, which [missed one month](bugs/one-month-of-dates.md). A monthly `1.3.24` therefore stays text.

The census reads 256 distinct cells of each batch, so it does not depend on the row order or on one placeholder. It also finds card numbers that a spreadsheet cut to 15 digits.

For two-digit years, refusing every `%y` would have broken Oracle's default export of recent dates. A future year is refused instead, and `min_years` gives the century.
The clock decides only whether a cell is refused, never its value.

## Copies

Equal bytes prove a copy, except in tiny files: Spark writes equal empty parts. So the limit is 20 rows. The existing estimates of repeated rows find a copy in another format or order, and refuse
at 90%. A smaller overlap stays a warning, because recurring payments have equal inputs. Refusing every repeated range of 20 rows refused a monthly batch of standing orders,
so a range must be a quarter of the table and directly follow its original. Different split keys or partition values prove that rows differ.

## Cost

2 million rows of 16 numeric and 3 hashed columns with a key, on 2 cores of a machine at load 50 to 70. CPU seconds of three alternating runs, with equal digests and holdouts:

| Input | Scan, 0c1e8b0 | Scan, now | `predict`, 0c1e8b0 | `predict`, now |
|---|---|---|---|---|
| Parquet, 100 MB | 4.8, 4.5, 4.5 | 5.5, 5.4, 5.4 | 3.8, 3.1, 4.1 | 3.9, 4.5, 5.3 |
| CSV, 326 MB | 7.4, 7.9, 9.1 | 7.6, 7.7, 8.9 | 6.8, 7.3, 6.9 | 6.1, 7.8, 6.0 |

The Parquet scan's 20% did not repeat in one process on one core: 4.3, 3.8, 3.7 and 4.0 s before, and 3.8, 3.9, 4.0 and 4.3 s now. A profile gives the new checks 3%.
No idle machine was measured.

## What was not fixed

Two banks' codes `007` and `7` were left as one category at first, because no bank sees both and a required `type` breaks every job. [The setup now compares them](bugs/codes-of-two-banks-merge.md).
`type = "text"` still folds `NA` and letter case, and nothing in `1709251200000` shows that training had seconds.
