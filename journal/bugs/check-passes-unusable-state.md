# `check` passed state that the node refuses

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** `check --offline` passed a server with a regenerated identity, and one whose database has another format.
It passed a bank's changed data before the first export, and a change that an older setup version would not read.

**Cause.** It never compared the storage key, and took every `StorageError` for corruption that a server repairs. A silo
stored its table digest only at an export, and without the setup version.

**Fix.** `check` applies the server's own test of the storage key, and ignores only a missing or corrupt database. A
silo stores its digest and setup version with the first record that is no step. After an approved rewind to the empty
chain, `check` accepts new data, as the silo does.

**Cost.** `table-digest.v1` has one more byte.

**Test.** `tests/unit/cli/test_stored_state.py::test_check_compares_a_server_with_its_chain`,
`test_check_notices_changed_data_before_the_first_export` and `test_check_reads_the_data_by_the_rules_of_the_stored_run`
