# A silo that was stopped during its start printed a traceback

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** SIGTERM just after a silo had started the process that reads its file left a DecodeError traceback in the
log.

**Cause.** The child decoded its request without checking that the parent had sent all of it.

**Fix.** The child exits in silence if the request lacks its line end, as it does when the parent exits later.

**Cost.** None.

**Test.** `tests/unit/data/test_table.py::test_reader_process_exits_silently_if_its_parent_sent_no_whole_request`
