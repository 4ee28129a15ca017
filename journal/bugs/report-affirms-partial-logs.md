# `report` answered Yes for logs that covered 11 of 600 steps

**Found by.** The independent `operator` test.

**Symptom.** Both servers wrote their evidence at the same record during training. The page said that both had recorded the same steps.

**Cause.** The logs' lengths were compared only with each other.

**Fix.** The answer is "Not shown" if a bank's head or the model is later than the logs.

**Cost.** None.

**Test.** `test_report_needs_the_whole_log_of_each_server`.
