# A standby never checked or repaired its old records

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `standby` test.

**Symptom.** A standby with a corrupt old record exited with 0, and `audit` and `log` failed on its directory.

**Cause.** The background check ran only in a session with the other server. A standby that did find damage set its whole chain aside.

**Fix.** A standby runs the same background check and the same repair as a session, with its active coordinator as the source, and the full check of a finished run.

**Cost.** A repair closes the link once, which pauses commits briefly.

**Test.** `tests/simulation/test_standby_copy.py::test_standby_repairs_its_own_disk`.
