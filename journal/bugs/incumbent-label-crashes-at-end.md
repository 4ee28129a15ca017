# An `incumbent_score` that named the label crashed the bank after training

**Found by.** The independent `review` test.

**Symptom.** The silo and `reference` ended with an internal error after the whole run.

**Cause.** The column is read through a second job, whose column names must be distinct.

**Fix.** The job file is refused. Every other fault of the column is a warning at the start. A model file that has been moved away no longer keeps the
silo from answering Finish.

**Cost.** None.

**Test.** `test_column_that_is_the_label_is_refused`.
