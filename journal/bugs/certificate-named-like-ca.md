# A certificate with its CA's subject disconnected the CA's other parties

**Status.** Fixed.

**Found by.** The independent `outside` test.

**Symptom.** One bank's certificate had the subject of the CA. Every other bank of that CA was refused as unknown.

**Cause.** All pins were in one OpenSSL trust store. Chain building took that certificate for the others' issuer, and failed before it compared the pin.

**Fix.** The trust store is empty. A verification callback compares the peer's DER with the pins, and checks the validity period. It overrides every verdict of
OpenSSL but a key that is too small. Comparing after the handshake was no option, because the peer would get no alert that names the cause. A callback in C
would have needed the pins and the dates in native code.

The first version made the callback with cffi, which fails on a host that forbids writable and executable memory, as `MemoryDenyWriteExecute` does. It now uses ctypes.

**Cost.** About 0.5 ms of CPU per connection for both sides together, and none per message. Three alternating runs of 300 loopback connections on a loaded machine took
3.2 to 3.9 ms each with the cffi callback, against 2.8 to 3.4 ms before.

**Test.** `tests/unit/net/test_issued_certificates.py::test_certificate_with_the_subject_of_its_ca_affects_no_other_party`.
