# A module's range error depended on the cut

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Two outliers ended the run in a bank of 4 rows, and trained in a bank of 2,048.

**Cause.** Only a chunk's sum was limited, so one row could use the limits of all rows in its chunk.

**Fix.** Each row has its own limit, as in a `linear` layer. A backward pass per row is slow, so it runs only if the
chunk's sum, or a row's input times its output gradient, reaches 1/16 of one row's limit. Rows that are large only
inside the module and cancel in every weight would escape it, without an overflow.

**Cost.** A new run can be refused where a large bank trained before. Runs of setup versions 1 and 2 keep the old check,
so that they verify.

**Test.** `tests/unit/nn/test_torch_modules.py::test_range_error_does_not_depend_on_the_cut`.
