# `MinimumsRefusal` halted a run in training, and not one at its release

**Status.** Fixed before 0.4.0.

**Found by.** The independent test of the class minimums.

**Symptom.** Both cases are private jobs below the class minimum, which began with every bank's consent.

- With `release_step`, one replica that restarted without its option ended every node, although its bank's other replica could serve.
- Without `release_step`, a spare replica without the option made every bank refuse the last release and exit. The servers and workers then waited forever.

**Cause.** The servers took the absence of a stop step for "in mid-run".

**Fix.** They ignore a refusal only before the last step, and only from a replica without consent. A consenting one refuses nothing but a release.
With a stop step, its bank must also have consented earlier in the session, because a new `release_step` can put a running job below the minimums.

**Limit.** The servers cannot distinguish such a step from a bank that omits its option when they restart, so that halts every node.

**Test.** `tests/cluster/releases/test_class_minimums.py::test_bank_that_restarts_without_its_consent_before_a_release_step_halts_no_server`
and `test_every_node_reports_the_refusal_of_the_last_release`. `test_every_node_reports_a_later_release_step_below_the_class_minimum` covers the halt that must stay.
