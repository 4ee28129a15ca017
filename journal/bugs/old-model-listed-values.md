# The upgrade changed an old model's scores for listed values

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `values = ["0", "1", "2.5"]` and cells `2.50`, a 2c5c32f model's scores moved by up to 0.29 under 6bd944d.

**Cause.** The model's flag for the old rules covered only hashed columns. 2c5c32f trained that cell as unlisted, and 6bd944d
scored it with the listed value's untrained weights.

**Fix.** The model's [category version](warm-start-category-hashing.md) selects the look-up and the resemblance check of
listed columns too, in `predict`, ONNX and training.

**Cost.** None beyond that of the category version.

**Test.** `tests/compatibility/test_released_formats.py::test_stored_model_predicts_and_exports[2c5c32f/noncanonical]`.
