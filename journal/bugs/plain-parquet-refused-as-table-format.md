# Plain Parquet was refused as Hudi, Iceberg or Paimon

**Status.** Fixed.

**Found by.** An independent test, in an unreleased fix.

**Symptom.** A part named by date and timestamp was refused, and so was any part below a directory with
`metadata/bank.metadata.json` or `snapshot/snapshot-2024-03-01.tar.gz`.

**Cause.** The name patterns were wider than the formats' names.

**Fix.** Hudi needs its UUID file ID, Iceberg a version number or UUID, and Paimon a file with only a snapshot ID.

**Cost.** None.

**Test.** `tests/unit/data/test_files.py::test_plain_export_is_not_taken_for_a_table_format`.
