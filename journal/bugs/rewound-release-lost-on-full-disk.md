# Servers with full disks forgot a rewound release

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed. Open if both servers are killed before either has space, and the replica does not connect again.

**Found by.** An independent test.

**Symptom.** Both servers had full disks whenever a replica presented its rewound release, and refused a second model.
After a restart with free space and without that replica, its bank's spare replica got the second model without consent.

**Cause.** `RewoundReleases._write_changes` suppressed `DiskFullError` without an event. Only a later call in the same
session wrote again, and the refusal ended the session, both servers and the replica.

**Fix.** The coordinator retries the write every second, and reports its full disk. Until it succeeds, the coordinator
admits no replica that has a release, begins no other session and does not exit. So that replica keeps running, and
presents its release again if the servers are killed.

**Failed attempt.** Ending the session at the failed write, as other writes do, kept the hello from the other server.
Preallocated space was not tried, because a copy-on-write file system needs new blocks for an overwrite.

**Cost.** A halt, and a silo with a release, wait for space if the file has a pending change.

**Test.** `tests/cluster/releases/test_releases_on_full_disks.py`.
`tests/commit/test_rewound_release_file.py::test_rewound_release_survives_a_kill_on_a_full_disk` is expected to fail.
