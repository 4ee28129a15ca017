# `keygen` had an internal error for a CA with a Latin-1 name

**Status.** Fixed.

**Found by.** The independent `assumptions` test.

**Symptom.** `keygen --certificate` exited with an internal ValueError.

**Cause.** Finding the leaf decoded every name, and `cryptography` cannot decode Latin-1 in a TeletexString.

**Fix.** The leaf is found by OpenSSL's name hashes. A subject that cannot be decoded gives no party name, so `consortium` asks for `NAME=FILE`.

**Test.** `tests/unit/net/test_issued_certificates.py::test_certificate_with_a_latin_1_name_connects`.
