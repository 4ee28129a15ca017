# `check` left the exports out of a server's disk need

**Found by.** The independent `storage-fixes` test.

**Symptom.** With `export_interval = 1` and a long `checkpoint_interval`, a server needed far more disk than `check` stated.

**Cause.** A server keeps every export until a checkpoint prunes it, and the estimate counted only steps, checkpoints and validations.

**Fix.** The estimate adds the exports of the retained steps.

**Cost.** None.

**Test.** `test_disk_estimate_counts_the_exports_since_the_last_checkpoint`.
