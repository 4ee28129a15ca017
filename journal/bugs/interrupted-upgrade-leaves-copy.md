# A kill after an upgrade leaves a redundant copy of the model

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `model-before-rewind-STEP.safetensors` remained although no rewind happened.

**Cause.** A silo copied the old file first, and removed the copy after writing an equal model. A retry found an
existing copy, and kept it.

**Fix.** The silo compares the old file with the new model in memory, and copies it only if they differ. Removing any
equal copy was rejected, because it could be that of a real rewind.

**Cost.** An export is decoded twice; not measured.

**Test.** `tests/unit/silo/test_release_store.py::test_interrupted_rewrite_of_the_same_model_leaves_no_copy`
