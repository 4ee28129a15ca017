# A torn entry of `validation.jsonl` was never rewritten

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a power loss within a line, that step never had a readable entry.

**Cause.** The silo searched the file's bytes for the attempt ID, which an incomplete line also contains.

**Fix.** Only lines that decode count. A file with any other line is rewritten in order of step.

**Cost.** None.

**Test.** `tests/unit/silo/test_validation_log.py::test_torn_entry_is_rewritten`
