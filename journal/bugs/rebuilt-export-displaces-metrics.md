# One bank's final `result.json` lacked `validation`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** It happened if the bank rebuilt an intermediate model between the last validation and its export.

**Cause.** The silo kept one validation summary. The replayed parent of the older export replaced that of the current
record, which is not sent again.

**Fix.** The summary of the current record is kept too.

**Cost.** None.

**Test.** `tests/unit/silo/test_foreign_files.py::test_rebuilding_an_older_export_keeps_the_metrics_for_the_next`
