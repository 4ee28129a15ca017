# A changed date format of a split key let a warm start validate on trained rows

**Status.** Fixed, except for a format that is removed after a model of 0.3.0.

**Found by.** A review of the fixes to warm starts.

**Symptom.** A bank added `date_formats` for its `split_key` before a warm start. Other rows were held out, without a message.

**Cause.** A key's hash is that of its date, and the model file had nothing about the banks' formats.

**Fix.** The setup sums a hash of each bank's name and format for the key, and the model keeps the sum as `key_format_hash`. A warm start with another sum is refused, unless the job has `data.stable_inputs`.

**Rejected by reasoning.** A key hash that is symmetric in day and month misses `01032024`, which is a number without a format. A set of the formats misses a bank that adopts another bank's.

**Cost.** One word in the setup. A harmless change needs `stable_inputs` too: a bank with a format joins, leaves or is renamed, or the model is of 0.3.0, which has no hash.
For such a model, a format that was removed goes unnoticed. Its file is the same as that of a run without formats, so only refusing every such warm start would catch it.

**Test.** `test_added_date_format_of_a_split_key_keeps_the_holdout_or_is_refused` and `test_stable_inputs_allows_a_date_format_that_keeps_the_keys`.
`test_removed_key_format_after_a_model_of_0_3_0_keeps_the_holdout_or_is_refused` is expected to fail.
