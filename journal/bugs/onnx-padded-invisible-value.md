# ONNX scored a padded listed value of invisible characters as unlisted

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** With U+200B among `values`, that cell with padding got another score from ONNX than from `predict`, in a valid row.

**Cause.** The graph removes padding only by folding, and this value folds to nothing.

**Fix.** In a column with such a value, the graph marks a cell that folds to nothing and is neither empty nor exactly listed. Refusing the value would have made stored models unreadable.

**Cost.** In such a column, a cell of only spaces is marked too.

**Test.** `tests/unit/inference/test_onnx_categories.py::test_padded_value_of_only_invisible_characters_is_marked`.
