# A directory without tables stopped a stored run

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** `docs/data_dictionary.json` or `logs/export.out` in the data directory failed `local` and `verify`.

**Cause.** Any file of an unknown type made its directory a possible bank.

**Fix.** A run with a setup record has fixed banks, so it ignores directories without a Parquet or CSV file. A new run
does so for names like `docs` and `logs`.

**Cost.** None.

**Test.** `tests/unit/data/test_directory_entries.py::test_only_a_run_with_a_log_ignores_a_directory_of_unknown_files`.
