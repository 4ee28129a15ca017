# An emptied silo is refused a second model that its bank has received

**Status.** Open. It came with the fix in [second-model-through-replica.md](second-model-through-replica.md).

**Found by.** The independent `consents` test.

**Symptom.** After a rewound release, every bank consented and received the job's final model. One silo then lost its disk.
It exited with "keep that model" if it returned without `--allow-gradient-sharing`, or if the orchestrator had been restored
from a backup between the rewind and the end. In the second case, starting every bank with consent did not help.

**Cause.** `rewound-releases.v1` keeps a bank's entry until a later hello presents the newest export, so the entry outlasts
the delivery. The backup has the entry but no `consented_step_hash`, and finished banks cannot repeat their consent.

**Fix.** None attempted. Removing the entry when the bank acknowledges the export would fix the first case. The second
needs a fix of [consent-after-final-step.md](consent-after-final-step.md).

**Test.** `tests/cluster/test_rewound_releases.py::test_emptied_silo_gets_the_second_model_that_its_bank_received` is
expected to fail.
