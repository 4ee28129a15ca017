# The copy of an S3 table lacked markers and date formats

**Status.** Fixed.

**Found by.** The independent `assumptions` and `outside` tests.

**Symptom.** An unfinished Spark export was trained on, because its empty `_temporary/` was not copied. The options file beside a table was never
fetched.

**Cause.** The download kept only Arrow's file entries at or below the key.

**Fix.** The listing has directories in all three notations of writers, and the options file. A file `_temporary_$folder$` on a disk counts too. Every
directory tree of the listing tests is now also read from S3, and must give the same digest or message.

**Cost.** One more request per start. Credentials that can neither read nor list the options file's key get a warning, because S3 then does not tell
whether it exists.

**Test.** `tests/unit/data/test_object_store.py::test_marker_of_uncommitted_rows_is_kept`, `::test_date_formats_beside_the_table_apply` and the
fixture `compare_with_s3`.
