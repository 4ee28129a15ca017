# The remedy for a rewound release named a step below the committed one

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a release at step 7, a newer backup with step 12 was restored. The error advised `--steps 7`, which
was refused with the advice to give at least 12.

**Cause.** `refuse_second_release` did not know the committed step.

**Fix.** It advises `--steps` only if the chain has not passed the released step.

**Cost.** None.

**Test.** `tests/cluster/releases/test_second_release.py::test_refusal_advises_no_step_below_the_committed_one`
