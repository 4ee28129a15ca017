# A bank with few rows falls behind the sums

**Status.** Fixed. No release had it.

**Found by.** An independent test of [collectors on routes](../many-slow-banks.md).

**Symptom.** With more than 32 banks, training stopped for seconds whenever a bank had rows again after many steps without any.

**Cause.** A bank reports its link's rates only with its own attempts. Its collectors paced every sum at the last report, which could be the setup's
assumption of 50 Mbit/s. If the steps were faster than that, the sums queued up, and the bank's next step waited for them.

**Fix.** The collectors pace only the sums of a step's participants.

Four banks with 50,000 rows and 29 with 10 trained 60 steps with batch 128 and a sum of 4 MB, on loopback hosts of an overloaded machine. The versions alternated, and had equal digests.

| Version | Steps per minute | Longest commit gap, s |
|---|---|---|
| Before collectors on routes | 169, 158 | 1.0, 0.8 |
| With the bug | 96, 99 | 4.0, 3.3 |
| Fixed | 160, 149 | 0.7, 0.6 |

**Test.** `tests/unit/worker/test_sum_recipients.py::test_only_a_participant_is_paced_at_its_reported_rate`.
