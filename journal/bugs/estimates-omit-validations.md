# The disk and memory estimates omitted validations

**Status.** Fixed.

**Found by.** The independent `limits` test of 0c1e8b0.

**Symptom.** With 128 classes and 1,000 validations, `check` stated 0.1 GB of disk for a server that needs 17 GB. It stated 0.08 GB of memory for a
coordinator that took 0.28 GB. Large dense embeddings exceeded the estimates of banks and workers.

**Cause.** Both estimates were sized by a step's record. A summary has 131 KB per class, is kept for good, and fills the coordinator's cache of 128
MiB.

**Fix.** The disk estimate counts each validation's payload, metrics file, record and log line, less the payloads that are already stored. The memory
estimate adds the cache and the summaries in progress, a worker's copies of the silo sum, and a bank's further copies of the dense weights. The
coefficients cover these peaks, each measured once on a loaded machine with one bank and one worker per server. With 128 classes: 245 MB at a
coordinator (280 in the find), 85 at a worker and 99 at the bank. With a dense embedding of 4 million parameters and momentum: 255, 345 and 501 MB.

**Cost.** A server cannot know whether the banks have validation rows, so it always counts the last validation. Some jobs that fitted narrowly are now
refused.

**Test.** `test_disk_estimate_counts_the_validations_that_are_not_stored_yet`, `test_estimate_covers_the_measured_peaks`.
