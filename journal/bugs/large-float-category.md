# A large float was another category in Parquet than in CSV

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** An 18-digit identifier stored as float64 gave `412345678901234496` from Parquet and `412345678901234500`
from CSV.

**Cause.** A whole float became its exact integer, but CSV writers give the shortest text that converts back.

**Fix.** Every float is its shortest text in its stored width. Rounding the text to float64 instead would keep Parquet's
digests, but cannot work for float32. Such identifiers have lost digits, so they also get a profile warning.

**Cost.** A new run with such cells has another digest. The rule belongs to category version 3, so stored runs and
models keep their reading; the `cell_forms` fixtures of both releases test that.
Loading 701,583 rows with a hashed column of amounts took 3.1 to 3.5 s of CPU time instead of 2.2 to 2.6 (three pairs).

**Test.** `tests/unit/data/test_equal_categories.py::test_large_float_equals_its_shortest_text`.
