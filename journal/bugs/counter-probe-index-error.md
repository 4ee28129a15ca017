# The counter probe failed a module that indexes a log with its counter

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** A module that records each call in a list was refused with an IndexError. 6bd944d trained it.

**Cause.** The probe advances a counter as if by 2^30 calls, but not the list. It also changed the module that is used afterwards.

**Fix.** The probe advances the counters of the second module, which is then discarded. If that module raises an exception, the probe compares
the outputs before and after 1,024 real calls in each mode instead.

**Cost.** Up to 2,050 more calls of 16 rows for such a module. If its outputs change only after more calls than that, it passes.

**Test.** `tests/unit/nn/test_torch_modules.py::test_counter_that_indexes_a_log_is_accepted`, and the `WarmupWithLog` case of
`test_problem_that_the_initial_outputs_hide_is_refused`.
