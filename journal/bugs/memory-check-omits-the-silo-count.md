# `local` accepts 1,000 banks on a machine that they exhaust

**Status.** Fixed.

**Found by.** The [long run](../long-runs.md) with 1,000 banks, on a machine with 66.5 GB available.

**Symptom.** The memory check passed. The run used all memory after 50 to 80 steps, and the kernel killed the launcher or the orchestrator.

**Cause.** The estimate gave each bank 44 MB and its part of the model, and had no term for the number of banks. With `--profile many-silos` and `defer`, the anonymous memory was:

| Banks | A bank, MB | A coordinator, MB | The largest worker, MB |
|---|---|---|---|
| 10 | 49 to 58 | 49 | 49 |
| 800 | 64 to 68, and 54.3 GB for the whole run | 188 | 89 |
| 1,000, at step 43 | 63 to 66 | 213 | 74, for worker 0 |

On separate machines, an orchestrator of 1,000 banks levelled off at 310 MB. Worker 0 grows by 83 KB for each bank that has dealt for it, and stays connected.

**Fix.** Each process's estimate has a term per bank, and that of `local` a minimum heap per bank.

**Wrong guess: huge pages caused it.** They held 14 MB of each bank. Without them, the run failed at step 82 instead of 57.

**Test.** `test_estimate_covers_the_measured_use_of_many_silos`.
