# A command that root ran left files that the node could not read

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After `sudo duotrain keygen --rotate`, or `check` as root, the service's next start failed for good.

**Cause.** New keys and caches belonged to root, with mode 0600 or 0700.

**Fix.** `keygen --rotate`, `check` and `rewind` give what they create to the owner of the directory. A refusal was
rejected, because root in a container ordinarily works in a directory of the host's user.

**Cost.** None.

**Test.** `tests/unit/cli/test_ownership.py::test_root_leaves_no_file_that_the_service_user_cannot_use`
