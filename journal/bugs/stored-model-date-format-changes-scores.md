# A date format changed a stored model's scores

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** A format under the header's letter case, which 0.3.0 had ignored, changed every score.

**Cause.** `predict` used the newest rules for every model.

**Fix.** The model's rules decide, and the ignored key gets a warning.

**Cost.** Earlier models keep their release's misreadings.

**Test.** `test_date_format_in_another_letter_case_stays_ignored`.
