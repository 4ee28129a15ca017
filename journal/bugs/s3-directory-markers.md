# An S3 key that is also a prefix

S3 allows both `rows` and `rows/part-0.parquet`, and some writers mark a directory with such an empty object. With one, `s3://BUCKET/rows/`
read the object instead of the part files. A marker further down failed with "File exists; free disk space". Hadoop's `_$folder$`
markers were copied as if they were data.

The listing now always covers the prefix. It omits empty markers, and refuses a key with content that is also a prefix, because the URL's
trailing slash is lost before it arrives. Test: `test_empty_directory_markers_are_ignored_and_other_conflicts_refused`.
