# Which exports are read, and which are refused

## Problem

Small made-up exports showed runs that ended with exit status 0 on the wrong data: `bank-b.csv.gz`
was skipped, two unescaped quotes turned four rows into two, `18.400` in a tab-separated file
became 18.4, and a DECIMAL(38,10) zero became the category `0E-10`.

## Entries of a data directory

A list of refused suffixes would miss the next format, so a file is refused unless its name is known
not to be data. A directory is refused or read only if it is empty or holds something like a table,
because users keep run directories beside their files. A directory of Parquet files could also be
a backup, so one that repeats another silo's name is refused.

Part files are sorted with numbers by value. Plain text order would put `part.10` before `part.2`.
`pyarrow.dataset` was not used: each part is matched to the job by its own header, so parts may
differ in type, column order and letter case.

## Canonical category text

| Question | Choice | Why |
|---|---|---|
| NFC or NFKC | NFC | NFKC rewrites `½` and full-width text, and so changes digests of correctly read files |
| Is `12E3` a number? | No | Terminal codes look like this. Exports write a point or a signed exponent |
| `1.10` and `1.1` | One category, unless the job lists both | A decimal's scale must not matter, but version codes exist, and such a job was valid |
| Midnight and its date | One category | pandas writes a column of midnights to CSV as dates |
| `01/03/2024` | Text | The order of day and month is unknown, and refusing it would stop banks that agree |

The first version overlooked existing models: `predict` would have hashed `1.50` into another bucket
than training did. The model file now records which text was hashed.

Raising the cache version also changed the cache files' names, which would have left the old
unencrypted copy on disk. The name no longer depends on the version.

## Unescaped quotes

Arrow has no strict mode, and a strict parser would not be enough: `"CORNER` in one row and `12"`
in a later one are valid CSV. A multi-line cell is refused if its first line completes its own row,
its last line begins another, and a numeric column in them holds a number. The last condition keeps
addresses such as `a, b\nc, d` readable.

Of 4,000 random files with unescaped quotes, 7 still lost rows with the first version. Handling the
final line ending inside an unclosed quote left 2. In both, one quote closes in another column and a
further stray quote restores the cell count. So a second rule looks at the raw lines: a multi-line
row is refused if two of its lines are complete rows with valid numbers when quotes are ordinary
characters. It also refuses text after a closing quote, which Arrow joins to the cell. Python's
strict `csv` mode would refuse that in undeclared columns too, and `"a" ,`, which were read correctly.

RE2 first checks whole blocks, and only a file with an irregular cell is parsed again. CPU seconds of
the check per pass, for 300,000 rows of 31 cells, beside 0.3 to 0.8 for Arrow's parse: 0.03 without
quotes, 0.25 with every cell quoted, and 1.6 to 1.9 with one multi-line cell as well (8.3 while every
row was examined in Python). None of 2,000 seeded files with unescaped quotes is misread.

## Null rows in `predict`

Arrow returns the same nulls for `,` and for a blank line. Scoring both would add scores for trailing
blank lines. Python's `csv` module tells them apart, and reads only as far as the last such row.

## Speed

`benchmarks/data_loading.py --silos 1`, both passes in seconds, alternately, on a shared 32-core
machine with a load of 3 to 30. The new figures include the column profile.

| Input | Before | After |
|---|---|---|
| Parquet, 8 million rows | 12.4, 11.9, 11.9, 15.0, 15.4, 14.0 | 10.8, 11.5, 14.1, 12.3, 12.1, 13.5 |
| CSV, 1 million rows | 6.5, 6.0, 6.1 | 6.2, 7.8, 6.4 |
| Parquet, 2 million rows, `fraud-team` | 6.8, 7.3, 6.2 | 7.6, 7.2, 7.5 |

The last row led to a shortcut for texts of digits only in `normalize_code`.

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Known file names

The rule for files refused `report.html`, which duotrain itself writes. The list of known names is now longer. JSON stays
refused unless its name says that it describes the data, because JSON can be a bank's export.

### Stale part files

Reading every Parquet file below a directory took in Impala's staging directory, the parts of a failed
Databricks write, and the superseded files of an Iceberg table whose `data/` was linked.

| Input | Choice | Why |
|---|---|---|
| Names that start with `_` | Skipped | Spark and Arrow agree. They differ on `_day=1`, which is read as in Spark, and on `_tmp.day=1`, which is skipped as in Arrow |
| Uncommitted or removed Databricks parts | Refused | Databricks skips them and other readers do not. A marker that was lost in a copy would drop rows in silence |
| A table with a log | Refused | Reading it needs each format's library, with its deletion files |

### Valid multi-line cells

The [rule for unescaped quotes](#unescaped-quotes) requires a number in every numeric column. At first one number sufficed, which
refused the valid address `Flat 2\n12, High Street, Old Town, County`. Requiring all is not enough for `predict`,
which has no label column. So a cell is also text if a space follows each of its delimiters: in a file with
that style, the cell's own quote would not have opened it.

### An invalid row that is not UTF-8

Arrow decodes a row before it calls the handler for invalid rows, and prints the failure as an unraisable
exception. Transcoding every file would slow all of them, so a hook drops that one traceback, and the row
number comes from Arrow's error.

## What the port changed

These rules reached 0.2.0 with one change. Only staging names such as `_tmp` are skipped, and [any other `_` entry with part files is refused](bugs/stale-part-files.md),
because skipping `_2023/` would lose rows without a message.
