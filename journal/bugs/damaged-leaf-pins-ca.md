# A damaged leaf pinned its CA

**Status.** Fixed.

**Found by.** The independent `connection-fixes` test.

**Symptom.** `consortium` exited with 0 and pinned the issuer.

**Cause.** Unparsable PEM blocks were dropped.

**Fix.** A file with more certificate boundaries than parsed blocks is refused.

**Cost.** None.

**Test.** `test_chain_with_a_damaged_certificate_is_refused`.
