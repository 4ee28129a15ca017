# The holdout follows a hash of each row's key

## Problem

The holdout was the start of a keyed permutation of the global row indexes. A warm start therefore had to guess which
rows had kept their index, from bank names, row counts and a 20-bit fingerprint. That took 340 lines, and three
expected failures remained: reordered rows after a departure, a row transfer under 0.1.0, and a false refusal.

## Decision

A row is held out if a constant hash of its key is below the fraction. The model's job already has the key and the
fraction, so the file needs no new field. Each warm start needs the same key and no higher fraction, so by induction the newest file
speaks for its whole chain. Stored runs have passed the old refusals, so only the row matching moved to `compatibility/`.

| Question | Chosen | Rejected, by reading |
|---|---|---|
| What the servers plan with | Table sizes, and a held-out count per silo in the roster | Training counts as table sizes. A silo with size 0 leaves the setup, and `batches`, dropout and the log would stop numbering the files' rows |
| Finding a training row | A bitmap with one rank per 64 rows: 53 MB for 214 million rows, built in 0.03 s, 0.5 to 0.6 ms per 1,024 rows | An index array, with 8 bytes per held-out row. A partitioned row cache, which reads the key twice |
| A numeric input | Its float32 before `log1p` | Float64 bits, which differ after a 15-digit CSV or a float32 column. Prepared features, which depend on the statistics |
| A null key | The row's inputs decide, with a warning from 1% | One hash for null, which puts all such rows on one side |
| Few distinct inputs | Equal rows stay together, with a warning that names `split_key` | Numbering the copies, which depends on the order and the bank. A refusal, which depends on how the table is cut |
| A key's text | The canonical text without hyphens, so that Arrow can normalize integers, UUIDs and compact dates | Python for each distinct cell. Timestamps and texts with spaces or non-ASCII characters still take that path |

The cost is that a bank's held-out count, which every party sees, now depends on its data. The threat model says so.

A wrong guess: msgspec's `omit_defaults` did not drop the roster entry's trailing 0, so `encode_record` does.

## Load time

Wall time of the first scan in ns per row, for 8 million rows of 16 float32 columns in 4 Parquet parts. The versions
ran alternately on a busy machine. The new scan includes the [new profile checks](repeated-rows-and-codes.md),
then with twice today's sample. The pass that prepares the rows is unchanged.

| Holdout | 0.2.0 | New |
|---|---|---|
| None | 524, 458, 474 | 708, 640, 726 |
| By inputs | 569, 529, 551 | 782, 697, 778 |
| Unique integer key | | 836, 798, 833 |
| UUID key | | 1,142, 1,153, 1,138 |
| Key like `TX-0000000001` | | 1,245, 1,328, 1,293 |

Hashing the inputs costs about 60 ns per row, as the fingerprint did. Extrapolated to 214 million rows, that is 13 s,
against 28 s for an integer key and about 130 s for a text key. No table of that size was scanned.

## A warm start without a key

An export with four digits instead of 17 gave every row a new key, so a fifth of the trained rows were validated on. No program can detect that:
the same bytes are also a file of new rows. So the ambiguous case is refused.

| Option | Assessment |
|---|---|
| A key from coarsely rounded inputs | Every rounding has boundaries, and a recomputed input still moves the row |
| Store each column's digit count in the model | Misses recomputed inputs, and one bank's rounding among many |
| Always require `split_key` | Needs foresight in the first run, and refuses a plain continuation |
| **Chosen:** the row fingerprint must be the file's, or the job declares `stable_inputs` | The same rows need no setting, and a new month needs one line |

The fingerprint omits listed columns, so a job with them always needs the declaration. A null key no longer falls back to the inputs, which had the same
hole: such a row is trained on. That reverses the choice in the first table, at the cost of a validation without those rows, of which the profile warns.

## The held-out count

A changed count shows which bank changed its keys, and without `split_key` its inputs. This is a limit, because three requirements exclude each other:

1. The model does not depend on how the table is cut, so the training rows are a function of the whole table. Each bank's rows in each step are public, and add up to its training count.
2. A row keeps its side when rows are reordered or banks merge, so its side is a function of its cells.
3. The count does not depend on the cells. By 1 and 2, a bank with one row shows that row's side.

| Option | Gives up |
|---|---|
| Pad or round each bank's count by dropping rows | 1 |
| Split by position without a key, or salt the hash with all banks' fingerprint | 2. A job that named no key in its first run could then never validate on a grown table |
| Refuse a fraction without `split_key` | Every earlier job file with a fraction, and changed keys still show |

The disclosure is one bit per pair of runs with equal table sizes, and a bank that adds or removes a row shows its edit anyway. What could be removed was: with a key, no
input affects the count, and a private job's fraction [cannot single out a row](bugs/evaluation-without-consent.md).
