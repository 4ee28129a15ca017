# An INT96 timestamp beside a dictionary column gave an internal error

**Status.** Fixed before any release had it.

**Found by.** The last independent test of clients and connectors.

**Symptom.** Training and `predict` ended with an internal error for a Parquet file with several row groups, a pandas `category` column,
and an INT96 timestamp with nanoseconds as a category, split key or ID column.

**Cause.** A second reader gets such timestamps in nanoseconds, and its batches were assumed to have the first reader's sizes.
Arrow ends a batch at each row group only if one of its columns is a dictionary.

**Fix.** The second reader's rows are buffered, and each batch takes its own row count. The file now gives the digest of its INT64 copy.

**Test.** `test_int96_time_beside_a_dictionary_stays_in_its_row`.
