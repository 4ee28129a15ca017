# After a reconnection, a scheduled export waited for a deferred bank

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Under `defer`, with a bank down and a coordinator restarted, training stopped at the next multiple of
`export_interval`.

**Cause.** Every record but a step or checkpoint required each bank's hello.

**Fix.** An export of `export_interval` before the last step needs none, because no bank runs such a job without
consent. A validation still waits.

**Cost.** None.

**Test.** `tests/simulation/test_deferred_export.py`.
