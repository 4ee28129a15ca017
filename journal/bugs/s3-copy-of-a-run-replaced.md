# The only copy of a run's S3 rows was replaced, or not used

**Status.** Fixed.

**Found by.** The independent `suspects` and `power` tests.

**Symptom.** `check` or a restart deleted the copy once the export had changed. A silo with a complete copy could not restart during an outage of its
bucket, and a corrupt copy was never downloaded again.

**Cause.** A location had one copy, which followed the bucket, and only file sizes were compared.

**Fix.** Each version has its own copy, which stays while a state directory uses it. A run that has begun takes the copy that has its table digest,
and needs no bucket. Any other start verifies BLAKE3 checksums. See [the decision](../s3-copies.md).

**Cost.** A start before the run hashes the copy. An agent keeps one copy for each version that a run used.

**Test.** `tests/unit/data/test_object_store.py::test_copy_stays_while_a_run_needs_it`,
`::test_object_is_downloaded_again_only_if_it_or_its_copy_changed` and
`tests/cluster/network/test_bank_security.py::test_silo_resumes_with_its_data_in_s3`.
