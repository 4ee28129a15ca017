# Both releases were version 0.1.0

**Status.** Fixed.

**Found by.** A review of 6bd944d.

**Symptom.** `pip install --upgrade` kept the old code and exited with 0.

**Cause.** The version was not raised for the second release.

**Fix.** The version is raised, and a test compares it with every release in the changelog.

**Cost.** None.

**Test.** `tests/unit/repository/test_version.py::test_version_exceeds_every_earlier_release`
