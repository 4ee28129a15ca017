# A table format's log was missed if S3 denied the listing above the table

**Status.** Fixed where any response shows the format. Otherwise open, and no fix is possible.

**Found by.** A reading of the manual of 0c1e8b0.

**Symptom.** With `s3:ListBucket` for one prefix, a partition of a Delta Lake or Iceberg table was trained on with its superseded rows.

**Cause.** Only a listing looked for the log.

**Fix.** After a denied listing, the node sends HEAD requests for the log's fixed keys, which `s3:GetObject` for the bucket allows. An Iceberg catalog's log has no fixed key,
so parts under a prefix `data` are also refused if their footers have `iceberg.schema`. Not every Iceberg writer stores that.

**What remains.** If `s3:GetObject` is limited to the prefix too, S3 denies every key outside it whether or not it exists. A Delta Lake part is a plain Parquet file, and
`CONVERT TO DELTA` adds a log to a plain export without changing its objects. So both tables give the same responses to every request,
and refusing one refuses every bank that has a policy for one prefix.

**Cost.** Under such a policy, up to 7 more requests per prefix above the table and listing.

**Test.** `test_partition_of_a_delta_table_is_refused_if_its_log_is_denied`, whose log had the name `0.json` that no writer uses and now has the real names,
and `test_iceberg_part_is_refused_by_its_footer_if_its_log_is_denied`. `test_partition_of_a_delta_table_is_refused_if_its_log_is_unreadable` is expected to fail.
