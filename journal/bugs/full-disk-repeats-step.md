# A silo with a full disk reported a step out of order

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A private job's release was interrupted after its validation, and training resumed with every bank's consent.
A silo with a full disk exited with `The servers sent step 6 out of order`.

**Cause.** A silo applies a record again after `DiskFullError`. The step wrote `release.v1` to discard the validation, after the
head store had accepted that step. A validation also waited for space, and until then neither it nor an export was
remembered as a release.

**Fix.** `ReleaseStore` changes its memory first. A step, checkpoint or validation writes the file once it is applied, and
on a full disk leaves that to the next record. An export still waits until the file is durable, before it writes the model.
Discarding before the head store's check was rejected: the step would wait for space.

**Cost.** None.

**Test.** The two `full_disk` tests in `tests/unit/silo/test_interrupted_release.py`.
