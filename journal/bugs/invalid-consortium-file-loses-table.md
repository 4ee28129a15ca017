# `consortium` dropped the approvals of an invalid file

**Status.** Fixed.

**Found by.** The independent `operator` test.

**Symptom.** After a typo in an address, writing the file again lost `release_step` and the rewinds without a message.

**Cause.** An invalid file counted as a missing one.

**Fix.** The command refuses to replace it.

**Cost.** The operator corrects or moves the file first.

**Test.** `test_invalid_consortium_file_is_not_replaced`.
