# `verify --distributed` printed an earlier `passed` as the repetition's result

**Found by.** A lead of the independent `result-fixes` test.

**Symptom.** If a repetition failed at one bank, the banks that had not finished it were shown as `passed`.

**Cause.** The launcher read the standing result.

**Fix.** It returns `incomplete` for a bank whose repetition is still requested. The stored result is unchanged.

**Cost.** None.

**Test.** `test_earlier_pass_is_not_the_result_of_an_unfinished_repetition`.
