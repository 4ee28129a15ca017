# The manual allowed deleting the only copy of a run's rows

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** After a new export to S3, an operator deleted an idle agent's `cache/`, as `docs/agents.md` allowed. The earlier run's verification then failed.

**Cause.** That directory also has the copy of each version of an S3 table.

**Fix.** The manual excepts `*/s3/`. The agent itself never removed a copy that a run's directory used.

**Test.** None, because only the manual has changed.
