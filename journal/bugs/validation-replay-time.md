# A silo's restart was quadratic in the validation count

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** After 3,000 validations a restart took 14 processor seconds, while the run waited.

**Cause.** The servers replayed every validation, and for each the silo read the whole of `validation.jsonl`.

**Fix.** The silo reads the file once, and its subscription names what it has, so the servers omit those
validations.

**Cost.** `Subscribe` has two new fields.

**Test.** `tests/unit/silo/test_validation_log.py::test_replay_omits_the_logged_validations`
