# An emptied silo was refused a second model that its bank had received

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. Open for a server whose backup precedes the consent, where the error's remedy now works. It came with
the fix in [second-model-through-replica.md](second-model-through-replica.md).

**Found by.** An independent test.

**Symptom.** After a rewound release, every bank consented and received the job's final model. One silo then lost its disk.
It exited with "keep that model" if it returned without `--allow-gradient-sharing`, or if the orchestrator had been restored
from a backup between the rewind and the end. In the second case, starting every bank with consent did not help.

**Cause.** `rewound-releases.v1` keeps a bank's entry until a later hello presents the newest export, so the entry outlasted
the delivery. The backup had the entry but no `consented_step_hash`, and finished banks could not repeat their consent.

**Fix.** A coordinator stores the banks to which it has sent the export of `consented_step_hash`, and sends it to them again
without a check. For a restored server, [finished banks can repeat their consent](consent-after-final-step.md).

**Why it is sound.** The bank gets only the weights that this server has already sent to it with every bank's consent.

**Rejected.** Removing the entry at the delivery would forget the first model, which still counts after another rewind.
A restored server cannot infer consent from the chain, because the same export can commit while no server knows the first model.

**Cost.** `rewound-releases.v1` has a third element, which earlier releases ignore.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_emptied_silo_gets_the_second_model_that_its_bank_received`,
`test_restored_server_accepts_the_repeated_consent_of_a_finished_bank` and `tests/commit/test_stored_consents.py`.
`test_restored_server_needs_no_repeated_consent` is expected to fail.
