# Part directories trained on duplicate or superseded rows

**Status.** Fixed.

**Found by.** A review of the release with made-up input cases.

**Symptom.** Impala's staging directory, the parts of a failed Databricks write and the superseded files of a linked
Iceberg `data/` were all trained on, without a message.

**Cause.** Every Parquet file below the directory was a part. Four log names were looked for, and only inside the
directory.

**Fix.** Staging names such as `_tmp` are skipped, as in Spark and Arrow. Any other `_` entry with part files is
refused, because skipping `_2023/` would lose rows in silence. A table with a log is refused from any path in it, as
reading it needs that format's library. So are uncommitted or removed Databricks parts, links that repeat a part, and
copies like `part-0 (1).parquet`. Files that were copied out of such a table cannot be recognized.

**Cost.** A few `stat` calls per directory; not measured. A run that read such parts does not resume.

**Test.** `tests/unit/data/test_files.py::test_staged_part_files_are_skipped_as_by_arrow` and the tests after it.
