# Valid inputs were refused, and some errors did not name their cause

**Status.** Fixed.

**Found by.** A review of the release with made-up input cases.

**Symptom.** A CSV file with a two-line address, `report.html` beside the data, and `.parq` parts were refused. Errors
did not name a backslash escape, the part file of a row, or a quoted consortium `version`. A Latin-1 footer printed a
traceback.

**Cause.** One number among a multi-line cell's pieces made it look like rows, and the lists of names were short. Arrow
decodes an invalid row before it calls the handler, and prints the failure as an unraisable exception.

**Fix.** A cell looks like rows only if every numeric column holds a number and its delimiters are not all followed by a
space. The lists are longer; JSON stays refused unless its name says that it describes the data. A hook drops that one
traceback, and the row number comes from Arrow's error.

**Cost.** None.

**Test.** `tests/unit/data/test_csv_quotes.py::test_multiline_address_with_as_many_commas_as_a_row_is_one_cell` and the tests
after it; `tests/unit/data/test_files.py::test_silo_names_and_ignored_entries` and
`::test_error_names_the_part_file_and_its_row`.
