# A rebuilt model had another category version

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** 2c5c32f began a run and 6bd944d finished it. A bank that rebuilt its model got scores up to 0.48 away from
the other bank's.

**Cause.** 6bd944d wrote category version 2, and the rebuild took version 1 from the setup record.

**Fix.** A record with an attempt ID of 40 bytes and no tags is from 6bd944d. If the export and its parent are such
records, the model gets version 2. An export alone is a release without a bank, for which version 2 was a bug.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_stored_inputs.py::test_rebuilt_model_has_the_category_version_of_the_released_one`.
