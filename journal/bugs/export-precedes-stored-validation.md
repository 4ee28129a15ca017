# A bank could contribute to an export before it had stored the validation as a release

**Found by.** A reading of the silo's file writes. A unit test confirmed the order; no run on real processes lost a release this way.

**Symptom.** A private job's final validation counts as a release. The bank that serves the export could send its part while `release.v1` was not yet durable.
After a power loss there and a rewind of both servers, that bank would not have remembered the release.

**Cause.** A thread applies the validation and advances the follower's index, and the session wrote the file only afterwards. Any message in between woke the waiting attempt.

**Fix.** The thread writes the file before it advances the index. On a full disk the bank still continues, and [retries the write](silo-release-lost-on-full-disk.md).

**Cost.** None: the write has only moved.

**Test.** `tests/unit/silo/test_interrupted_release.py::test_validation_is_durable_before_an_attempt_can_follow_it`.
