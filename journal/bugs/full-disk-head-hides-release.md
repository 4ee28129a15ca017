# On a full disk, a bank did not remember an export's release

**Found by.** The test suite, before any release had the bug.

**Symptom.** A bank with a full disk received an export, and reported only `head.v1` and `validation.jsonl` as full. It never tried to store that export in `release.v1`,
so a session that ended first left nothing for the periodic retry to write.

**Cause.** The fix for the stale head made an export wait for `head.v1`. That write raised before the release store had the release in memory.

**Fix.** The export tolerates a full disk at its first write of the head, stores the release, and only then waits for the head. The model's files still follow both.

**Cost.** None: the second write of the head does nothing if the first succeeded.

**Test.** `test_silo_stores_its_release_once_it_has_space_but_no_server` in `tests/cluster/releases/test_releases_on_full_disks.py`, unchanged.
