# A changed `incumbent_score` kept the other column's metrics

**Found by.** The independent `user` test.

**Symptom.** After the key was corrected, a repeated `local` succeeded with the earlier column's ROC AUC. Corrected cells had the same result.

**Cause.** `bank-metrics.json` was accepted by the model's digest alone, and a finished silo never scored again.

**Fix.** Each bank's entry has the digest of its job, rows, column name and scores, and the silo scores again if that differs. The file and `report`
name the column.

**Cost.** None.

**Test.** `tests/cluster/validation/test_bank_metrics.py`.
