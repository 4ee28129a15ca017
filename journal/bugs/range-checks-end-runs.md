# Range checks end some runs that float64 finishes

**Status.** A limit, stated in docs/numerics.md. The run ends with an error and writes no model.

**Found by.** The [comparison with federated averaging](../federation-comparison.md).

**Symptom.** With a high learning rate, or very long weighted Adam training, a range check ends a run from which float64 gets a
useful model. No committed step is lost.

**Cause.** A 64-bit word bounds each value, and the scales are fixed when the run begins.

**Fix.** None. The test's job finishes with a `weight_limit` of 512, but as the default that would round every job's server
weights 16 or 32 times more coarsely. Changing the scales during a run needs a new kind of record and a conversion of the
optimizer's state on shares, which was not built. The error says that its remedy needs a new run, which can warm-start from
the last completed step, and [names a limit that works](advised-weight-limit-too-small.md).

**Cost.** None.

**Test.** `tests/unit/reference/test_fixed_point_limits.py::test_range_check_ends_a_run_without_a_model_and_keeps_its_completed_steps`.
