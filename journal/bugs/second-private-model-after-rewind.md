# A rewind gave a private job's banks a second model

**Status.** Fixed.

**Found by.** The independent `operator` test of 0c1e8b0.

**Symptom.** With `release_best`, a release without a bank had the weights of step 1,000. Its repetition after a rewind validated first, and had those of step 1,002.

**Cause.** The rules took an equal step for an equal model.

**Fix.** A bank remembers whether the validation preceded the first export, and the [repetition has the same order](../repeated-weights.md).

**Cost.** With `release_best`, the repetition needs a replica that remembers the release.

**Test.** `tests/cluster/releases/test_repeated_weights.py::test_rewound_release_repeats_its_choice_of_the_best_weights`
