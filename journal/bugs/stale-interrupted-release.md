# A silo keeps an interrupted release that training has passed

**Status.** Open.

**Found by.** The independent `final` test.

**Symptom.** A release was interrupted after its validation, and training continued with every bank's consent. A silo
that caught up through a checkpoint and had no consent exited with "released before the rewind", although no rewind had
happened.

**Cause.** Only the validation's child record removes it from `release.v1`, and a replay can skip that record.

**Fix.** Commit c58fe2e removed it at any committed step or checkpoint of a later step. The same test then got a second
model without consent: a restored newer backup has later steps that committed before the validation. That leak is worse
than the halt, so the change was reverted. A fix needs proof that the validation is in the current chain.

**Cost.** None.

**Test.**
`tests/cluster/test_second_release.py::test_restored_silo_forgets_an_interrupted_release_that_steps_have_followed`,
expected to fail
