# A damaged result.json gave a signed `failed`

**Found by.** The independent `power` test.

**Symptom.** One flipped digit of a metric made `audit` say not to use a correct model. A missing file passed without any comparison of metrics.

**Cause.** The bank read the file without comparing it with the copy in `release.v1`.

**Fix.** It refuses to verify unless its model and result files are those that it received.
An agent treats such a file as a missing result, so `runs` omits it and names the fetch.

**Cost.** None.

**Test.** `test_bank_with_a_damaged_result_file_signs_nothing`.
