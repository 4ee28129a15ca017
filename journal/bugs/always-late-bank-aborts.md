# A bank that was late whenever it served aborted attempts without end

**Status.** Fixed.

**Found by.** Not recorded. The simulation reproduces it.

**Symptom.** Under `defer`, a bank that paused for 0.7 s in each of its attempts was deferred, answered, got rows again
and caused the next abort.

**Cause.** Only an answer within two steps of the timeout raised that timeout, so a longer, regular delay never did.

**Fix.** After three such aborts without a served step, the delay raises the timeout too, if it is under the heartbeat
timeout and the bank has no better replica. The bank's rows must be repaid in any case, so further deferrals gain
nothing.

**Cost.** Such a bank's pauses of up to 1.5 times that delay are awaited. The timeout decays by 1% per step.

**Test.** `tests/simulation/test_repeated_faults.py::test_bank_that_is_late_whenever_it_serves_stops_causing_aborts`
