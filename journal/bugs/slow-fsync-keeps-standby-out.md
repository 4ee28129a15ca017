# A standby with a slow disk was never admitted

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `power` test.

**Symptom.** With 0.9 s per fsync, a returning standby copied nothing in 100 s, and reported a network fault.

**Cause.** It stored its term in the event loop, and so sent no Ping for longer than the timeout. With that fixed, it still needed minutes, because it stored one payload at a time.

**Fix.** Terms and the banks' votes are stored on a thread, and take effect afterwards. A standby stores 16 fetched payloads at once.

**Cost.** None measured. Once admitted, such a standby slows every commit.

**Test.** `tests/simulation/test_standby_copy.py::test_standby_with_slow_fsyncs_is_admitted`.
