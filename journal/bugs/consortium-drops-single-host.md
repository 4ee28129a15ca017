# `duotrain consortium` dropped `single_host`

**Status.** Fixed.

**Found by.** [A second reading](../second-reading.md).

**Symptom.** Rewriting a consortium file from certificates lost the key, and nodes whose files differ in it refuse each other.

**Cause.** Only the run table was taken from the replaced file.

**Fix.** A file with the same parties also keeps `single_host`.

**Test.** `tests/unit/net/test_issued_certificates.py::test_consortium_keeps_single_host`.
