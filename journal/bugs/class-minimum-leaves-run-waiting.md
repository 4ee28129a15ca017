# Below the class minimum, only the first banks reported the reason

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** One or two banks exited with status 2, and the others waited for them without a reason. After the first fix, the servers and the consenting banks still did.

**Cause.** A bank compared the setup's results only in an attempt, and none followed the first exit.

**Fix.** A bank without consent also compares them when it applies the setup record of a run without steps.
The servers do not have the results, so a refusing bank also sends them `MinimumsRefusal`, and they halt the run with a reason from public values.
They ignore it in mid-run and after an export, where one bank's restart without its option must not stop the other nodes. [A later fix](minimums-refusal-halted-the-wrong-runs.md) corrects that condition.

**Cost.** Such a job can no longer end with `--steps 0`, only with `release_step = 0`. After the halt, every node must be started again.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_every_node_reports_the_class_minimum`, `test_consenting_bank_applies_the_minimums_for_an_absent_one`
and `test_servers_wait_for_a_bank_that_restarts_without_its_consent`
