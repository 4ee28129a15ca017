# After a rewind, a release waited for a departed bank without a reason

**Status.** A documented limit since 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** The message is fixed. The wait is open.

**Found by.** An independent test.

**Symptom.** Long after a rewind that lost no release, a private release logged only `waiting` and the bank.

**Cause.** The gate [waits for every bank](second-model-without-absent-banks.md) after a rewind, and did not say so.

**Fix.** After `--absence-timeout`, the orchestrator logs a `warning` with the rewind, the banks and the remedy.

**Why it is sound.** No decision changes. The wait stays, because only the absent bank may know of a lost release.

**Cost.** None.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_wait_for_a_bank_after_a_rewind_names_a_working_remedy`.
`test_departed_bank_does_not_delay_a_release_after_a_rewind` is expected to fail.
