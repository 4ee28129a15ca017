# A restore of all nodes kept the validations of lost records

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `validation.jsonl` had two lines for each step.

**Cause.** Only a rewind removed entries, and such a restore needs none.

**Fix.** An entry replaces any other of its step.

**Cost.** None.

**Test.** `tests/unit/silo/test_validation_log.py::test_validation_replaces_that_of_a_lost_record_of_its_step`
