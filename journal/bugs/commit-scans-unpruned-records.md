# A commit's cost grew with the steps since the last checkpoint

**Status.** Fixed.

**Found by.** The independent `limits` test of 0c1e8b0.

**Symptom.** With `checkpoint_interval = 10000`, a coordinator's processor time per step rose from 10 to 43 ms by step 5,400. Frequent validations had
a like effect.

**Cause.** Each commit applied the retention rule to every unpruned record, and each staged payload compared all stored digests. Each validation
listed `payloads/`.

**Fix.** A step or export that is not the newest of its kind cannot change its retention before the next pruning. Such records move, 64 at a time, to
a map that snapshots share, and the payload store keeps the few digests outside it apart. Only checkpoints and exports list the directory. Copying the
whole map in each commit was simpler, but still linear.

**Cost.** Every 64th commit and each validation still copy a set of all retained digests. A payload file that another process removes is noticed at
the next checkpoint or export instead of the next validation.

**Test.** `tests/unit/commit/test_retention.py`.
