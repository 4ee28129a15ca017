# `predict` joined two versions of its input

**Status.** Fixed.

**Found by.** The independent `inputs` test.

**Symptom.** After an atomic replacement of the input, a quarter of the rows had no score or two.

**Cause.** Parts and the CSV parser's fallbacks are opened by path, and only training passed a signature.

**Fix.** `read_values` takes the signature, checks every opened file against it, and compares it again at the end, which also finds a rewrite in
place. Holding every part open was rejected: a table can have more parts than a process has descriptors.

**Cost.** Two more listings of the table. A replacement after the last read also fails the command.

**Test.** `tests/unit/data/test_strict_tables.py::test_scoring_refuses_an_input_that_is_replaced_meanwhile`.
