# One stray spelling of null refused a table

**Status.** Fixed before a release.

**Found by.** The independent test of the [refusal of colliding codes](codes-resemble-one-value.md).

**Symptom.** `reference` refused a column of 2,001 rows with empty cells and a single `None`. It also refused an escaped address beside
its copy with a space before the `\n`, as "texts that differ only after a backslash", and one bank's `macOS14` beside another's `MacOS14`.

**Cause.** In a column of up to 1,000 categories, every cell counted. The spelling of an escaped text was the whole text. A short name with a digit counted as a code.

**Fix.** A spelling of null counts with 0.1% of the rows. `NA` counts in any row, because it is also a rare country code. The cost is that a code
like `None` below that share is null without a message, as in 0.3.0. An escaped text's spelling is the sequence of its escapes, without repetitions. A name may end in digits.

**Still refused.** Frequent `None` beside frequent empty cells, short words like `WiFi` beside `wiFi` or `tvOS` beside `TvOS`, and `9.9` beside `9.90`. Each can be two codes, and `type = "text"` trained each.

**Tests.** `test_stray_spelling_of_null_is_accepted`, `test_single_code_na_beside_null_is_refused` and `test_spellings_of_one_value_remain_one_category`.
