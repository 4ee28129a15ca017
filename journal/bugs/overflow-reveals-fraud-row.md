# An overflow of a narrow sum told the servers which bank had a fraud row in a step

**Found by.** The independent `suspects` test, with default settings and honest parties.

**Symptom.** One fraud row had a value of 200 standard deviations. The orchestrator logged `beta reports that a term exceeds its share of the narrow sum` for that
row's step, whose positions are public. With the label 0 and the same values, it logged nothing.

**Cause.** Between hosts, the silo gradient was [summed in 48 to 60 bits](../narrow-sums.md). The job's limits do not prove that a term fits, so a bank refused a term that
was too large, and the step was repeated in 64 bits. The refusal depended on the bank's values. A deviating server could also provoke it to test guesses.

**Fix.** Every sum of the silo gradient has 64 bits. The width is gone from the attempt, the parts of a sum and the failure kinds, so no message can ask for another one.
A bank still extends the sign of a stored record with a `sum_bit_count`.

| Option | Why not |
|---|---|
| A wider margin | [Tried before](narrow-sum-overflow-shows-a-label.md). Any width below the proven bound has a row that exceeds it |
| Clamp a term to its share | The model would differ from the reference's |
| Send the high bits only on an overflow, padded to one size | The padding costs what the narrow sum saves |
| Make an overflow a final failed range check | A run that 64 bits can finish would end |

The fused layers' ring and the narrow upload stay: their widths follow from the range checks, whose failure is final.

**Cost.** The main job's model has 148,000 dense silo parameters. Each bank uploads and downloads 1.19 MB of that sum per step instead of 0.89 MB at 48 bits (up to 512 steps), or 1.02 MB at
55 bits (61,000 steps). That is 0.17 to 0.30 MB more each way, or 27 to 47 ms at 50 Mbit/s. Runs on one host, private jobs and clipping under `defer` already had 64 bits.

**Tests.** `tests/cluster/privacy/test_extreme_rows.py`, and `0c1e8b0/narrow_sums` in `tests/cluster/compatibility/test_released_formats.py`.
The simulation's checker and `checker/` now reject any narrow record, and the privacy tests require all 64 bits of each word to be uniform.
