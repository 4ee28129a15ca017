# The ONNX graph failed on a zero date

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `0000-00-00 00:00:00` failed the whole call, even after the remedy that the error names.

**Cause.** The graph refused by a timestamp's shape, but an invalid timestamp has no other canonical text.

**Fix.** The graph exempts timestamps whose date, time or offset does not exist, and the first and last instants of the
years 1 to 9999 if their offset takes them out of that range. Other times on those two days can still fail in this way.

**Cost.** Three more pattern matches per categorical cell; not measured.

**Test.** `tests/cluster/compatibility/test_legacy_onnx_categories.py::test_time_gets_the_index_of_predict_raw_or_after_the_remedy`.
