# `keygen` refused the Base64 chain of a Windows CA

**Status.** Fixed.

**Found by.** The independent `outside` test.

**Symptom.** PKCS #7 under the label `CERTIFICATE` or `CMS`, or without labels, was "not a duotrain certificate". A key file in UTF-16 was refused too.

**Cause.** The PEM label selected the parser.

**Fix.** Each Base64 body is parsed as a certificate or as PKCS #7. A key file is decoded like a certificate. A passphrase file is still taken as bytes, because
decoding it would lock an identity that was encrypted with a UTF-16 file.

**Test.** `tests/unit/net/test_issued_certificates.py::test_leaf_is_found_in_every_encoding_and_order` and `test_unusable_certificate_is_not_installed`.
