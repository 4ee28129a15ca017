# `check` left the exports out of the disk need

**Found by.** The independent `storage-fixes` test.

**Symptom.** With `export_interval = 1` and a long `checkpoint_interval`, a server needed far more disk than `check` stated.
A bank with 8 million dense parameters used 0.26 GB, against a stated 0.1 GB.

**Cause.** A server keeps every export until a checkpoint prunes it, and the estimate counted only steps, checkpoints and validations.
A bank's estimate counted only the sparse tables of an export.

**Fix.** The estimate adds the exports of the retained steps. A bank's counts every parameter of an export, and its snapshots.

**Cost.** A bank's estimate includes snapshots even if its state is too large for them.

**Test.** `test_disk_estimate_counts_the_exports_since_the_last_checkpoint` and `test_disk_estimate_of_a_bank_counts_its_dense_parameters`.
