# Servers with full disks forget a rewound release

**Status.** Open.

**Found by.** The independent `consents` test.

**Symptom.** Both servers had full disks whenever a replica presented its rewound release, and refused a second model.
After a restart with free space and without that replica, its bank's spare replica got the second model without consent.

**Cause.** `RewoundReleases._write_changes` suppresses `DiskFullError` without an event. Only a later call in the same
session writes again, and the refusal ends the session.

**Fix.** None attempted. The file needs preallocated space, or the halt must wait for the write.

**Test.** `tests/commit/test_rewound_release_file.py::test_rewound_release_is_remembered_after_a_full_disk` is expected to fail.
