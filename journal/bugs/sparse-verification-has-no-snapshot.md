# With a sparse table, a killed bank restarted the verification from step 0

**Found by.** The independent `access` test.

**Symptom.** With 100,000 buckets and batches of 64, no bank had a snapshot at step 100.

**Cause.** The interval was six times the table's size divided by a step's updated parameters, as if a small step took no time.

**Fix.** A step counts as at least 32,768 parameters. Tables below 163,840 parameters keep the 25 steps, and docs/verification.md gives the limit for
larger ones. A fixed 25 steps would write a large table more often than the replay could bear.

**Cost.** More snapshots for jobs with small batches. Not measured.

**Test.** `tests/unit/verification/test_resumption.py`.
