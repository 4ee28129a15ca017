# One category per value: category version 4

## Problem

Version 3 guessed a type from each cell, and hashed whatever it did not recognize as it was spelled. Every new writer
therefore gave a silent mismatch: `5411.` changed scores by up to 0.63, and `t`, `31.03.2024`, a curly apostrophe and
Spark's backslashes were known issues. Each rule also had to be repeated in ONNX, which we believed could not rewrite
text. So rules were left out, and one odd value failed a whole call.

## Decisions

**Merge where a wrong merge is cheap.** A wrong split separates all of one bank's rows from the others. A wrong merge is
one hash collision. So case, repeated backslashes, `20240301` and the date, and a time of day and a duration are merged,
without knowing the writer. Earlier entries rejected these as guesses, because they asked which value a cell denotes.
A category only needs equal values to be equal.

**Refuse where the two readings have different categories:** `01/03/2024`, `5,411` and `3,70`. Version 3 read `5,411` as
5.411. Accepting `31/03/2024` by its value was rejected: the same column fails at its first ambiguous day, perhaps only
in production.

| Question | Options | Choice |
|---|---|---|
| `Y`, `t` and `1` in a hashed column | Keeping them apart splits flags from Oracle, PostgreSQL and MySQL. Merging joins the codes `F` and `N` | Merge, and refuse a training column with two such spellings and other values. Codes that occur only at different banks still share a bucket |
| A bank's date format | A job key changes the job hash for all banks, and does not cover an input of `predict`. An option would be needed on every command that reads a table | A file beside the table. The scan's cache key covers it |
| Unicode version | Python's tables differ by version | Fold only characters of Unicode 3.2 and a few later capitals. Python 3.11 and 3.14 gave the same digest of 139,263 folded code points |
| `5411.` with an earlier model | A refusal would stop a model that was trained on such cells | `predict` and the profile warn. ONNX first marked the row, [which broke such a model](bugs/category-version-4-regressions.md) |
| An invalid ONNX row | A flag alone is silent in a caller that reads only `scores` | `is_valid`, and NaN scores |

## Rewriting text in ONNX

ONNX Runtime's `Tokenizer` splits text into characters or regular expression matches. `LabelEncoder` translates them, and
a `Loop` of `StringConcat` joins them. The canonical form is decomposed, because decomposition works per character and
composition does not. `StringNormalizer` was not tried, because it depends on the host's locale. The graph marks any
text that matches `VALUE_TEXT` and has no rewrite, so a missing rewrite cannot change a score.

Two failures:

- With `Scan` for the join, a text of 38 characters hung the call. `Loop` works. The probable cause is that `Scan` reuses
  its state buffers and `StringConcat` appends to them; this was not confirmed in the runtime's source.
- `Tokenizer` returns no column if no text has a token, even with `mark = 1`, and another rank for zero rows.

## Measurements

| Check | Version 3 | Version 4 |
|---|---|---|
| 94 files of 11 column types from Arrow, pandas, Polars, DuckDB, fastparquet and Python's `csv` | 8 differ in silence, 1 refused | 2 differ in silence |
| 679,784 generated texts in 14 kinds of column: ONNX index other than that of `predict` | Not run | 0 |
| CPU time per distinct cell: stored integer | 0.9 to 1.1 us | 1.8 to 1.9 us |
| ASCII name | 5.0 to 5.2 us | 8.2 to 8.3 us |
| Name with accents; UUID | 5.9 to 6.4 us | 14.8 to 16.1 us |
| ONNX, one hashed column: 1 row | 0.17 to 0.18 ms | 0.43 to 0.79 ms |
| 1,000 distinct names | 4.4 to 5.0 ms | 29 to 30 ms |
| Graph size | 185 kB | 381 kB |

Times are two runs each on a loaded machine. Integers took 3.1 us before they skipped the text rules. The graph's tests
pass in ONNX Runtime 1.20.1 and 1.32.0.

Real files corrected two guesses about DuckDB's intervals: Arrow reports the type only as `converted_type`, and the
milliseconds are unsigned.

## What remains

The two differing files hold durations that Arrow's CSV writer exports as bare microseconds. A spreadsheet's serial
dates are the same kind. One file cannot tell them from integer codes. `type = "date"` refuses serial dates.
