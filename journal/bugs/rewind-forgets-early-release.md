# A rewind forgot the step of an early release

**Symptom.** Both servers ended a private job of 8 steps with `--steps 6`, and were restored to step 2. After the approved rewind, the run halted
with "second model". With the banks' spare replicas instead, it trained on and released step 8 without consent.

**Cause.** 0.2.0 stored a lost release at the servers. The `[run]` table replaced that file, but `rewind` did not write the lost step into it,
so `release_step` defaulted to `training.steps`. The rewritten tests released the job's last step first, which hid this.

**Fix.** If the silo that reveals the loss ended at an early private release, the halt message's command has `--release-step`. A server file would
also have covered `defer`, but a restore resets it, which is why it was removed.

**A limit**, as [for any lost release](../release-step.md#what-remains). The table does not fix the plans under `defer`, which 0.2.0 refused to retrain once a replica had presented the release. It also lacks the
step if no replica that has the release prompts the halt, or if the operators omit the option.

**Tests.** `test_rewind_of_an_early_release_gives_spare_replicas_no_second_model` and the tests after it, in `tests/cluster/releases/test_rewound_releases.py`.
