# A chain of warm starts changed its categories

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** An evaluation of a 0.3.0 warm start from a 0.1.0 model had ROC AUC 0.43 instead of 1.0.

**Cause.** The notation was inferred from the new run's setup version.

**Fix.** A warm start inherits its file's `reader_version`.

**Cost.** One optional field in the model's `rules`.

**Test.** `test_chain_of_warm_starts_keeps_the_notation_of_its_model`.
