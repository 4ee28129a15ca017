# The timeout for a lost message only grew

**Status.** Fixed.

**Found by.** Not recorded. The simulation reproduces it.

**Symptom.** Each lost message in a session stalled the run for twice as long as the previous one, however many steps
lay between them.

**Cause.** The watchdog kept the session's longest idle time, which each retry doubles.

**Fix.** For steps, that time decays by 0.1% per committed step. Other records keep the maximum: they are rare, and
thousands of fast steps would otherwise make every slow validation abort once.

**Cost.** A step that is idle for over 15 s once in thousands of steps is retried each time.

**Test.** `test_timeout_for_a_lost_message_returns_to_its_minimum` and
`test_fast_steps_do_not_shorten_the_timeout_of_a_slow_validation` in `tests/simulation/test_repeated_faults.py`.
