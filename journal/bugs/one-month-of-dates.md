# One month of dates in an unknown notation was read as text

**Status.** Fixed.

**Found by.** A review of the fix for [regional dates](regional-dates-as-text.md).

**Symptom.** A column with `2024. március 1.` to `2024. március 28.` trained other categories than another bank's ISO dates.

**Cause.** The census took a constant word for a label like `Week`, and required two words. For a split key it also sampled rows at a fixed stride,
which found 7 of 28 days in a periodic column.

**Fix.** Any word beside a year and 20 different days is a month, except a short list of words for weeks and periods. A word that the list lacks now gives
a refusal that names `type = "text"`, where it gave a wrong category. A key's sample is random, with a fixed seed.

**Cost.** Codes like `Lot 12 2024` need `type = "text"` if 90% of a column's numbers are from 1 to 31. Fewer than 20 days still count as codes.

**Test.** `test_one_month_of_dates_in_an_unknown_notation_is_refused` and `test_codes_that_resemble_dates_are_accepted`.
