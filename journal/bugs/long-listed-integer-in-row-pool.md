# A listed integer above 64 bits crashed `reference`

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** A job that is large enough for child processes ended with an internal OverflowError.

**Cause.** The pool sent the job as MessagePack.

**Fix.** It sends JSON.

**Cost.** None.

**Test.** `test_result_equals_that_of_one_process[listed_integer_above_64_bits]`.
