# A quoted CRLF lost its LF at a block boundary

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One row with a two-line category scored 0.507 instead of 0.903 after an undeclared cell was edited, and the
run refused to resume.

**Cause.** Arrow drops an LF at the start of a block that follows a CR, also inside quotes.

**Fix.** Declared cells that contain a CR are taken from Python's `csv` module. A Python stream that ends no block with
a CR was rejected, because Arrow's read-ahead thread would then need the GIL for every file, also while the interpreter
exits.

**Cost.** One more pass in Python over a file whose declared cells contain a CR; not measured. A run that misread such a
cell does not resume.

**Test.** `tests/unit/data/test_reader_consistency.py::test_quoted_line_ending_survives_every_block_boundary`.
