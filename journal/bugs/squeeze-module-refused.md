# A module with a bare `squeeze()` was refused as coupling rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** 6bd944d trained and scored a per-row module that calls `squeeze()` without an axis. After the upgrade, its run and its
model were refused.

**Cause.** For a single row, that call removes the row axis too. The old probe's comparison broadcast the result, and the new one
required equal shapes.

**Fix.** The one function that calls a module restores the row axis of a single row's outputs, for both passes. The probe still
compares the values.

**Cost.** None.

**Test.** `tests/unit/nn/test_torch_modules.py::test_single_row_may_lose_its_row_axis`.
