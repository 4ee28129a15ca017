# A file named `bank.parquet.gzip` was refused

**Status.** Fixed.

**Found by.** The independent test of the fixes to tables.

**Symptom.** pandas' documentation uses this name, and duotrain called its file type unsupported.

**Cause.** Only a part file could have a codec's suffix.

**Fix.** A single file can have one too. A directory with such a name keeps it as its silo's name, as in stored runs.

**Test.** `test_parquet_file_may_have_the_suffix_of_its_codec`. `test_entry_that_could_be_data_is_refused` now uses `.csv.gzip` in place of this suffix.
