# A silo whose disk had been full forgot its release

**Status.** Fixed.

**Found by.** The review of suppressed write errors for [a server's full disk](rewound-release-lost-on-full-disk.md).

**Symptom.** A silo applied a private job's validation on a full disk, and the servers stopped. It did not write
`release.v1` once it had space, so after a restart it could not have refused a second model.

**Cause.** Only the next record retried the write, and the end of the session cancelled an export's wait for space.

**Fix.** The silo retries the write every second, with or without a session. If it is killed first, the other banks'
files remain.

**Cost.** None.

**Test.** `tests/cluster/releases/test_releases_on_full_disks.py::test_silo_stores_its_release_once_it_has_space_but_no_server`.
