# Four regressions of late fixes

**Status.** Fixed.

**Found by.** The independent `late-data-fixes` and `late-recovery-fixes` tests, before any release.

**Symptom.** A warm start from a 0.3.0 model was refused for its key's dates, and the advised format raised ROC AUC from 0.594 to 0.968 on
memorized rows. An unrelated `.checksums.json` changed a stored model's scores by up to 0.996. A continued run could not lower
`weight_decay` from 0.1 to 0.01. Root's `keygen --rotate` wrote a key that the node refuses, if the node owned the directory.

**Cause.** The key's notation checks followed the run's rules, not the model's. Any ancestor with that file counted as an S3 copy. The
gradient bound includes the decay. `preserve_ownership` gave away a file whose mode was chosen for root.

**Fix.** A warm start keeps its model's keys. A copy must also be in a directory `s3`. The comparison omits the earlier decay. An identity
of root keeps that owner. A format that a bank adds by itself still changes the holdout, as in 0.3.0, and is a known issue.

**Cost.** A warm start from an earlier model accepts keys that a new run refuses as rounded.

**Test.** `test_warm_start_keeps_the_split_keys_of_an_earlier_release`, `test_checksum_file_marks_only_an_s3_copy`,
`test_continued_run_may_lower_its_weight_decay`, `test_rotation_keeps_the_access_of_the_nodes_group`.
