# Crossed worker ports stalled the run in silence

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With two worker addresses exchanged in a proxy or in one file, no step committed, while `check`
and `/health` passed.

**Cause.** All processes of a server share one certificate, and nothing else identified the listener.

**Fix.** The listener's greeting holds its worker index. The client refuses a process other than the one that
its file lists at the address, and names both.

**Cost.** One field in the greeting.

**Test.** `tests/cluster/admission/test_shared_inputs.py::test_address_of_another_worker_is_refused`.
