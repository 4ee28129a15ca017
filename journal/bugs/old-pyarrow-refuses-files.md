# The oldest allowed PyArrow versions refused valid files

**Status.** Fixed.

**Found by.** A lead of the independent tests.

**Symptom.** PyArrow 18 and 21 refused a DuckDB file with an undeclared VARIANT column. Version 19.0.0 aborted the
process on an ordinary file from PyArrow 27.

**Cause.** The package allowed PyArrow 18 and later.

**Fix.** It requires 22, which reads those files. The same trial showed that `OSFile.fileno`, which the first fix of the
row cache used, fails in 18, 19 and 21.

**Cost.** An upgrade can replace PyArrow.

**Test.** None in the suite, which has one PyArrow version. `tests/unit/data` was run once with 22.0.0.
