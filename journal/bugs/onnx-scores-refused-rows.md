# The ONNX graph scored rows that `predict` refuses

**Status.** Fixed.

**Found by.** A review of 6bd944d that compared ONNX Runtime with `predict`.

**Symptom.** `age = 1e9` gave the score 0.0, and infinity gave NaN. A listed value in full-width characters was scored as unlisted.

**Cause.** The graph had no limits on numbers, and its resemblance check knew only letter case.

**Fix.** The graph fails on those rows, with the [checks designed earlier](../onnx-text.md).

**Cost.** A few more nodes per call, not measured. The graph also fails on a few non-ASCII unlisted texts that `predict` scores.
Existing ONNX files must be exported again.

**Test.** `tests/unit/inference/test_onnx_categories.py::test_graph_marks_exactly_the_numbers_that_predict_refuses` and
`test_graph_scores_no_listed_column_text_that_predict_refuses`.
