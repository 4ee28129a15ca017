# The oldest allowed msgspec did not repair a record

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With msgspec 0.19 or 0.20, a flipped bit in a record ended the server with an internal error.

**Cause.** `DecodeError` is a ValueError only from 0.21 on.

**Fix.** `decode_header` names `DecodeError` too.

**Cost.** None.

**Test.** `tests/unit/commit/test_record.py::test_a_decode_error_of_the_oldest_msgspec_is_an_invalid_chain`
