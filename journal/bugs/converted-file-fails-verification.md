# A converted data file made every bank sign `failed`

**Found by.** The independent `access` test.

**Symptom.** One bank verified with a Parquet copy of its CSV file, whose dates had become a `DATE` column. The weights were equal, but "the
statistics" differed.

**Cause.** The comparison included `column_forms`, which follows the files' types. The run pins only their values.

**Fix.** The replay's comparison omits the forms. They change no score. Pinning them would have broken the promise that a converted file keeps its
digest.

**Cost.** A verification no longer detects a server that alters the forms in the setup's sum, which changes the cells that `predict` refuses. `audit`
still requires equal forms at all banks. [A later fix](verification-ignores-cell-forms.md) removed that cost.

**Test.** `test_types_of_a_converted_file_are_no_difference`.
