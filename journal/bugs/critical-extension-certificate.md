# A certificate with an unknown critical extension never connected

**Status.** Fixed.

**Found by.** The independent `outside` test.

**Symptom.** `keygen` installed it, and each handshake reported an unknown certificate.

**Cause.** OpenSSL validated the pinned certificate's extensions.

**Fix.** The [pin's bytes](certificate-named-like-ca.md) decide.

**Test.** `tests/unit/net/test_issued_certificates.py::test_certificate_with_an_unknown_critical_extension_connects`.
