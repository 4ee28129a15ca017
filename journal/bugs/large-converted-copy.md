# `local` trained on a large copy of another bank's table

**Status.** Fixed.

**Found by.** A review of the fix for [copied tables](copied-rows-trained.md).

**Symptom.** A CSV export of another bank's Parquet table was a further bank if either file had over 2 MB. `reference` refused it.

**Cause.** The launcher compared only the tables that it scanned itself, and it leaves large ones to their silos.

**Fix.** The launcher hashes the first 20 rows of each table, and scans those with equal hashes in full. The silos reuse these scans.
It reads no row if all tables are Parquet and no large one has another's row count.

**Rejected by reasoning.** Scanning every table in the launcher delays each large run's start. Comparing the silos' own scans comes after training may have begun.

**Cost.** With a large table and any CSV file or equal row counts, the launcher decodes one batch of each table.

**Test.** `test_large_converted_copy_of_another_silos_table_is_refused` and `test_large_table_is_scanned_only_if_it_begins_like_another`.
