# A silo that restarted at the end never wrote bank-metrics.json

**Found by.** The independent `history` test.

**Symptom.** A silo was killed between storing the model and scoring its rows. Its restart exited with 0 and no metrics. A deleted file was never
rebuilt, and a full disk lost it.

**Cause.** The scoring needed a session's context, and a finished silo gets no session.

**Fix.** The scoring needs only the model file and the data files, and precedes the silo's only successful exit. A full disk delays that exit. [The
decision](../end-of-run-outputs.md) has the options.

**Cost.** A finished silo reads its model once more at each start.

**Test.** `tests/cluster/validation/test_bank_metrics.py`.
