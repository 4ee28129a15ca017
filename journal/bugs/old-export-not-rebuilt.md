# A silo cannot rebuild a skipped export of release 0.1.0

**Status.** A limit, stated in docs/storage.md. The silo prints a warning, writes no wrong model, and gets the next export.

**Found by.** A review of the earlier fixes.

**Symptom.** In a job with silo weights, a silo that catches up through a later checkpoint lacks that model until the
next export.

**Cause.** Such an export holds only the server weights, and the servers have pruned the steps that give the silo
weights.

**Fix.** None is possible once those steps are pruned. Copy the model from another bank. Three ways to keep them were
examined, and none was built. The stored run `6bd944d/sgd` still has them at the upgrade: its checkpoint is record 9,
and its export record 13. Retaining that span fails because retention is a function of the chain, and a chain does not
show whether an earlier release has pruned it: those runs would halt with `Neither server has an intact copy`. Not
pruning until the next export lets `payloads/` grow with every step. Committing the export again works only while it is
the head, and needs a schedule rule that serves only upgrades.

**Cost.** None.

**Test.** `tests/cluster/releases/test_released_model.py::test_emptied_silo_reports_a_skipped_export_of_release_0_1_0`.
