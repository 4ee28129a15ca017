# The timing counters had no series before the first step

**Symptom.** The `phase` and `link` counters first appeared with a value above 0, so Prometheus missed their first increase.

**Fix.** The orchestrator serves every documented phase and link from its start.

**Test.** `test_each_timing_counter_is_zero_before_the_first_step`
