# A silo keeps an interrupted release that training has passed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A release was interrupted after its validation, and training continued with every bank's consent. A silo
that caught up through a checkpoint and had no consent exited with "released before the rewind", although no rewind had
happened.

**Cause.** Only the validation's child record removes it from `release.v1`, and a replay can skip that record.

**Fix.** Each coordinator's `SessionConfig` says whether its chain has the record that the silo's hello names, by index
and hash. If both say so, the silo removes the validation at the first step or checkpoint of a higher step in that session.

**Why it is sound.** The silo infers what the child record showed before, from the same two servers: a step descends from
that very validation. A coordinator that follows the protocol commits such a step only with every bank's consent.

- A restored backup, older or newer, and an emptied server: a chain without the validation has no such hash, and one
  that ends at its step has no higher step. A restore ends the session, and the next one asks again.
- One deviating server: it cannot answer for the other. By denying, it causes only the earlier halt.
- Replicas: each asks about its own `release.v1`. An emptied one remembers nothing.
- An export is never removed, and the replay delivers a later validation or export as before.

**Failed attempt.** Commit c58fe2e removed it at any committed step or checkpoint of a later step. The same test then got
a second model without consent: a restored newer backup has later steps that committed before the validation.

**Cost.** `SessionConfig` has a new field.

**Test.**
`tests/cluster/releases/test_second_release.py::test_restored_silo_forgets_an_interrupted_release_that_steps_have_followed`, and
`tests/unit/silo/test_interrupted_release.py` for the cases that must keep the validation
