# A model of 2c5c32f gave other scores for its own training file

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** Cells like `="5411"`, a quoted cell after a space, and INT96 timestamps hashed to untrained buckets. Scores changed by up to 0.78.

**Cause.** The readers began to remove those quotes and to read INT96 in microseconds, without a category version.

**Fix.** `hashes_stored_notation` restores both for that release's runs and models, and for new warm starts from them. `predict` warns of such quotes.
Warm starts that setup versions 2 to 6 trained keep the later reading, which they were trained with.

**Cost.** A new warm start from such an intermediate model reads these cells like 2c5c32f.

**Test.** `tests/unit/data/test_strict_tables.py::test_model_of_the_first_release_hashes_the_stored_notation`.
