# The memory check passes jobs that do not fit

**Status.** Fixed by [a byte budget per worker](../row-budget.md), with which the estimate covers the peak. "Fix" describes the earlier, partial one.

**Found by.** A review of the journal.

**Symptom.** A job passed `check`, and its worker then needed many times the estimate.

**Cause.** The estimate omitted the batch and a silo's child processes.

**Fix.** A worker's estimate now includes its share of the batch. From batch 256 to 8,192, one worker grew by 100 MB
with fused layers (estimate 94 MB) and by 566 MB with two hidden layers of 256 (estimate 464 MB). The number of child
processes depends on the other banks' row counts, so the silo checks them when it learns those: it starts only as many
as fit with twice their estimate, and refuses a `--processes` that does not fit. The estimate for a required process
stays below the peak. The peak depends on timing and on up to 256 MB that the allocator retains, so an upper bound would
refuse jobs that fit.

An independent test measured a worker at 2.1 GB against 0.52 GB, with 14 banks and batch 65,536. The estimate
counts one silo's window of rows. Counting every silo's would refuse jobs that fit where one bank holds most rows, and a
worker does not know the row counts when it starts.

A later measurement confirmed that, with 14 banks, batch 65,536, two hidden layers of 256 and the servers' workers on different
loopback addresses. The estimate is 1.1 GB, and would be 3.9 GB with every silo's window. A worker's peak was 5.0 GB with
equal banks, but 1.3 GB if one bank held 99% of the rows. So the 2.3 GB limit that the expected failure refuses for
14 banks suffices for some such jobs. A second check with an attempt's row counts was not built: it could stop a running job,
and it is not known to be a lower bound on slow links.

**Cost.** A silo with little memory computes with fewer processes.

**Test.** In `tests/unit/runtime/test_memory_estimate.py`: `test_worker_is_refused_if_its_share_of_the_batch_does_not_fit`,
`test_estimate_covers_a_silo_with_child_processes` and `test_silo_starts_only_the_child_processes_that_fit`.
`test_estimate_covers_the_peak_of_a_silo` and `test_estimate_of_a_worker_counts_the_window_of_every_silo` cover the budget.
