# The report's throughput omitted the steps after a rewind

**Status.** Fixed.

**Found by.** A review of the earlier fixes.

**Symptom.** The charts had no sample until the run passed its abandoned step.

**Cause.** The report took every lower step for a silo's replay.

**Fix.** A node marks the sample after each jump of its step with `is_jump`. The report continues from it, and counts no
steps for the jump.

**Cost.** One optional key in `progress.jsonl`. A rewind that release 0.1.0 logged has no mark.

**Test.** `tests/unit/cli/test_report.py::test_throughput_includes_the_steps_after_a_rewind`.
