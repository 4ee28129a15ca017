# The default data of the `private` profile needed consent

**Status.** Fixed.

**Found by.** The independent `release-fixes` test, before 0.4.0.

**Symptom.** `synth --profile private` wrote 2,920 fraud rows beside the largest bank's, and its job needs 2,962.

**Cause.** The profile's fraud rate of 0.2% preceded the class minimum.

**Fix.** The profile has 0.3% fraud.

**Cost.** The profile's labels differ from 0.3.0's, unless `--fraud-rate 0.002` is passed.

**Test.** `tests/unit/training/test_release_bound.py::test_private_profile_needs_no_consent_with_the_default_size`
