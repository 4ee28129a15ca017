# A silo kept an interrupted release that training had passed

**Status.** Fixed.

**Found by.** The independent `final` test.

**Symptom.** A release was interrupted after its validation, and training continued with every bank's consent. A silo
that caught up through a checkpoint and had no consent exited with "released before the rewind", although no rewind had
happened.

**Cause.** Only the validation's child record removed it from `release.v1`, and a replay can skip that record.

**Fix.** Any committed step or checkpoint of a later step removes it.

**Cost.** None.

**Test.**
`tests/cluster/test_second_release.py::test_restored_silo_forgets_an_interrupted_release_that_steps_have_followed`
