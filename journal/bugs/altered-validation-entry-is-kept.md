# A flipped digit in validation.jsonl was never detected

**Found by.** The independent `power` test.

**Symptom.** One bank's consortium ROC AUC stayed 0.2621, and the other's was 0.3621.

**Cause.** The lines had no checksum.

**Fix.** Each line ends with a `checksum` of its other bytes. A line that fails it counts as missing, so the silo restores it from the servers, and
`report` omits it. `bank-metrics.json` has one too. Lines of earlier releases are accepted as they are.

**Cost.** 30 bytes per line.

**Test.** `test_entry_with_a_changed_digit_is_rewritten`, and `tests/cluster/validation/test_bank_metrics.py`.
