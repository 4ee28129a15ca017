# A restart lost a bank's own validation metrics

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** A silo that stopped between sending its term and applying the validation logged empty `own`
metrics.

**Cause.** The term was only in memory.

**Fix.** The silo stores its metrics in `own-metrics.v1` before it sends the term.

**Cost.** One durable file replacement per validation, not measured.

**Test.**
`tests/cluster/releases/test_released_model.py::test_own_metrics_survive_a_restart_before_the_validation_is_applied`
