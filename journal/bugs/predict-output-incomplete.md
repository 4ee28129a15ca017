# `predict` changed IDs, dropped a row, and wrote NaN

**Status.** Fixed.

**Found by.** The independent `clients` and `leads` tests.

**Symptom.** An INT96 ID lost its nanoseconds, and a quoted ID its literal quotes. An empty row with too few cells had no score and no error. A
PyTorch module's NaN was written as a score.

**Cause.** ID columns took the conversions of inputs. The CSV parser skipped every malformed empty row, as training does. Nothing tested the scores.

**Fix.** An INT96 ID keeps its nanoseconds if it has any, and a quoted ID its text. `predict` refuses the malformed row, and a row whose output is not
finite.

**Cost.** An INT96 ID column is read up to three more times.

**Test.** `tests/unit/data/test_strict_tables.py::test_id_keeps_its_quotes_and_nanoseconds`, `::test_scoring_refuses_an_empty_row_with_too_few_cells`
and `::test_score_that_is_not_finite_is_refused`.
