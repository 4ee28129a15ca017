# A short S3 response became part of the copy

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** A gateway without `Content-Length` closed a connection early. The copy had the right size, and repeated 45,264 rows in place of others.

**Cause.** Arrow returned the requested length with its buffer's earlier content.

**Fix.** botocore returns only received bytes, and their count must equal the listing's size. A cut response is continued. Without progress, the silo exits with 75 and keeps no copy.

**Cost.** None measured.

**Test.** `tests/unit/data/test_object_store.py::test_short_response_is_continued_or_leaves_no_copy`.
