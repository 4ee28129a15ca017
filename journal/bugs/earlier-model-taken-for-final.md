# A silo took an earlier step's model for the final one

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A silo had finished under 6bd944d, and its backup of step 4 was copied over its files. After a kill during
the replay, it exited with 0 and kept the model of step 4 in place of 8.

**Cause.** Without `release.v1`, the model and `result.json` were compared only with each other.

**Fix.** Their step must also be that of `finished.v1`.

**Cost.** None.

**Test.** `tests/unit/silo/test_interrupted_replay.py::test_outputs_of_an_earlier_step_are_not_the_final_model`
