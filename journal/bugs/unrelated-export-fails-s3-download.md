# Another export failed an S3 download

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** `_temporary` in the parent prefix gave "the objects changed". A listing without ETags gave an internal error.

**Cause.** The listing had every ancestor's writer state, and required an ETag.

**Fix.** It has that state only for a partition's table, and the modification time replaces a missing ETag.

**Cost.** None.

**Test.** `test_another_export_in_the_parent_prefix_changes_no_copy`, `test_server_without_etags_is_read`.
