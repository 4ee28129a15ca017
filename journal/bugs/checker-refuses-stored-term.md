# The checker reported every standby's `term.v1` as malformed

**Status.** Fixed. No release had it.

**Found by.** The last independent check of 0.4.0.

**Symptom.** Every history with a standby failed `plaintext` with "Expected `array` of at most length 4, got 7".

**Cause.** The election added three documented fields to `term.v1`, and the checker's strict type still had four. No test runs the checker with a standby.

**Fix.** `checker.formats.Term` has the seven fields of [storage.md](../../docs/storage.md).

**Test.** `tests/cluster/faults/test_checker.py::test_formats_accept_every_field_of_a_stored_term`
