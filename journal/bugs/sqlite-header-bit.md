# A flipped bit in SQLite's header stopped a server for good

**Status.** Fixed.

**Found by.** The corruption test, which exempted the header.

**Symptom.** The server exited with status 2, for one field with the false advice to use another release.

**Cause.** A flipped `user_version` looked like a newer format, and a flipped write version made SQLite treat the file
as read-only.

**Fix.** Both count as corruption, so the chain is set aside and copied. A single flip turns version 1 into 0 or an odd
number, so later formats take even numbers. A checksummed copy of the version would not have covered existing databases.
The test's exemption is gone.

**Cost.** Database format 3 can never be used.

**Test.** `tests/unit/commit/test_storage_faults.py::test_each_flipped_bit_of_the_file_header_is_repaired`
