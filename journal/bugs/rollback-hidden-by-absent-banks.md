# A release misses a rollback that only absent banks remember

**Status.** A documented limit since 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** A reading of the journal.

**Symptom.** Both servers are restored to step N, and `--steps N` releases that model while every bank that
saw a later step is absent. The model is right for step N, but not the newest.

**Cause.** No party that is present has any evidence of the later steps.

**Fix.** None is possible while a release may omit a bank: to the present parties, this run is identical to
one that never passed step N. Waiting for every bank would let a departed one withhold the model. The release
warns and names the absent banks, and one that returns halts the run. Workers were considered as further witnesses,
because their status has the committed step. They may be emptied at any time, and a restore of a server's machine
takes them back too, as in the test.

**Cost.** None.

**Test.**
`tests/cluster/storage/test_single_copies.py::test_release_notices_a_rollback_that_only_an_absent_bank_remembers`,
expected to fail.
