# A verification run ignored the upload cap

**Status.** Fixed.

**Found by.** The independent `datapath` test.

**Symptom.** With a cap of 5 Mbit/s, a bank sent 113 to 145 Mbit/s.

**Cause.** The terms bypassed the link scheduler.

**Fix.** They use [`send_capped`](upload-cap-misses-later-inputs.md).

**Cost.** A verification under a cap takes as long as the cap implies.

**Test.** `tests/unit/net/test_upload_cap.py::test_terms_of_a_verification_are_capped`.
