# A streamed job's buffer exceeded its bound and the worker's estimate

**Status.** Fixed before its release.

**Found by.** A review of the port, and a run whose worker had 558 MiB resident against an estimate of 513.

**Symptom.** The queued updates could take 688 to 829 MiB instead of 512, and the memory check counted 256.

**Cause.** The planner used the dealers' cost constants, which are those of plain SGD and Adam. Clipped SGD takes 1.95 times that, wide Adam 1.73,
and ADOPT up to 1.43. The estimate assumed that each worker of a pair is the primary of half of the material, but a shard's primary never changes.

**Fix.** The planner measures the update with a dry run, as it does the rows. A worker's estimate counts the whole buffer, and `local` counts it once per pair.

**Cost.** The dry run took 8 to 40 ms per session for 26,000 parameters. A worker's estimate is up to 256 MiB higher.

**Test.** `tests/unit/coordinator/test_stream_planner.py::test_queued_updates_fit_the_memory_bound_and_the_estimate_of_one_worker`
