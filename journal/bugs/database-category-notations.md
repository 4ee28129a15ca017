# More notations split one value into two categories

**Status.** Fixed.

**Found by.** An independent test with 227 files of 19 kinds of column from PostgreSQL 15, SQLite, DuckDB, pandas and
Polars. The spreadsheet, mainframe and SQL Server notations, and `b'007'`, were written as literals.

**Symptom.** These got different hashed categories without a message:

- PostgreSQL's `1 mon`, DuckDB's `1 month` and `P1M`; `P-1D` and `-1 days`; `@ 30 days` and `30 days`.
- The date `infinity` in DuckDB's Parquet and in any CSV file.
- A hash with the prefix `\x` or `0x`, and without it.
- `5411,`, `005411+`, `5411,00-`, `="007"`, `b'007'`, `WAHR` and `#NV`, against their plain forms.

**Fix.** Each has a canonical text. PostgreSQL's verbose intervals and `PT-1M-30S` are refused. A trailing plus needs
zero padding, because `65+` is a range and not 65.

[Escape sequences and the other notations](remaining-category-notations.md) that this test found have their own entry.

**Test.** `tests/support/category_spellings.py` and `test_infinite_date_of_duckdb_equals_its_text`.
