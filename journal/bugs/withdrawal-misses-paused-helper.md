# A finished bank's withdrawal of consent misses a paused helper

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** An independent test.

**Symptom.** A finished bank consented to a second model, and then restarted its silo without `--allow-gradient-sharing` while the
helper was paused. The helper later stored every bank's consent and the recipient. Only the orchestrator refused the model to the
replica with the first one, so a deviating orchestrator can deliver it.

**Cause.** The orchestrator ends a finished silo at once, and the silo waits for the helper only if it consents. The helper keeps the
previous hello until its own restart. So a withdrawal holds at both coordinators only if its hello reaches both.

**Fix.** None was attempted. The same wait without the option would delay every finished silo of a private job while the helper is
down, and would still miss a pause that exceeds the timeout. Without a timeout, that silo could not exit.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_withdrawal_of_a_finished_bank_reaches_a_paused_helper`, expected to fail.
