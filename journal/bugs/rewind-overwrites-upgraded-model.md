# A rewind destroyed a model of the same step that 0.1.0 had released

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** No bank kept a copy.

**Cause.** A missing `release.v1` counted as naming the same export.

**Fix.** It counts as another, and the copy is removed if the new model is the same.

**Cost.** None.

**Test.** `tests/unit/silo/test_release_store.py::test_model_without_a_release_file_is_kept_if_it_differs`
