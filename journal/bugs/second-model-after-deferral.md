# Under `defer`, a rewind released a second model of the same step

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Retraining after a rewind used other plans, and banks without consent got a different model of
the same step.

**Cause.** The silo compared only step numbers, which assumes that retraining repeats the plans.

**Fix.** Under `defer`, the rule of [second-release-after-rewind.md](second-release-after-rewind.md) allows no
rows after a rewound release, and an export only on the same parent record.

**Cost.** Such a run keeps its first model unless every bank consents.

**Test.** `tests/cluster/releases/test_second_release.py::test_retraining_that_could_differ_needs_every_consent`
