# An evaluation's report had a curve whose only point was the fraud rate

**Found by.** The independent `user` test.

**Symptom.** The chart showed precision 0.013 beside an average precision of 0.81.

**Cause.** An evaluation releases one bin per label, and `get_curve` built a curve from them.

**Fix.** An evaluation logs an empty curve, and `report` draws no curve of one point, which earlier runs have stored.

**Cost.** None.

**Test.** `test_curve_with_one_point_is_not_drawn`, and `tests/cluster/continued_runs/test_continued_runs.py`.
