# `check` passed a 6bd944d run that had read staged part files

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The first upgrade step passed with 640 rows, although the run had 740. After the upgrade, the servers refused the
unchanged data.

**Cause.** Staged parts are now skipped. Before its first export, 6bd944d stored no table digest, so `check` compared nothing.

**Fix.** Without a digest, `check` compares the training and validation row counts with those in `profile.json`, which it never writes.
That covers any file that only one of the releases reads. The old scan in `cache/` is unsuitable, because `check` replaces it.

**Cost.** A profile without the consortium's statistics is ignored, because the servers may have refused its data. A job without
standardized columns has none, so its profile is always used: after a start with wrong data, `check` fails until the silo is started
with the right data. 2c5c32f wrote no profile, and read no part files.

**Tests.** `tests/unit/cli/test_stored_state.py::test_check_compares_row_counts_without_a_stored_digest` and
`test_check_ignores_the_row_counts_of_data_that_the_servers_refused`.
