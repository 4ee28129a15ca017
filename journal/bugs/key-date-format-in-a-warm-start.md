# A changed date format of a split key let a warm start validate on trained rows

**Status.** Fixed.

**Found by.** A review of the fixes to warm starts.

**Symptom.** A bank added `date_formats` for its `split_key` before a warm start. Other rows were held out, without a message.

**Cause.** A key's hash is that of its date, and the model file had nothing about the banks' formats.

**Fix.** The setup sums a hash of each bank's name and format for the key, and the model keeps the sum as `key_format_hash`. A warm start with another sum is refused, unless the job has `data.stable_inputs`.

**Rejected by reasoning.** A key hash that is symmetric in day and month misses `01032024`, which is a number without a format. A set of the formats misses a bank that adopts another bank's.

**Cost.** One word in the setup. A harmless change needs `stable_inputs` too: a bank with a format joins, leaves or is renamed, or the model is of 0.3.0, which has no hash.

**A format that is removed after a model of 0.3.0.** Such a model's file is the same as that of a run without formats. So a bank without a format adds a hash too if 90% of its sampled keys could have had one:
a day, month and year in any order, or a year and its day. Typed dates, ISO 8601 dates with days above 12, and identifiers add nothing. The warm start then needs `stable_inputs` once, also if the bank never had a format.
A first pattern took any two digits for the year of `ddmmyy`, and refused the identifiers 100301 to 100400. Without separators, a two-digit year now counts only from 00 to 39, and `%y%j` is not recognized.

**Test.** `test_added_date_format_of_a_split_key_keeps_the_holdout_or_is_refused` and `test_stable_inputs_allows_a_date_format_that_keeps_the_keys`.
For models of 0.3.0, `test_removed_key_format_after_a_model_of_0_3_0_keeps_the_holdout_or_is_refused`, `test_key_without_its_format_is_refused_after_a_model_of_0_3_0`
and `test_key_with_one_reading_is_accepted_after_a_model_of_0_3_0`.
