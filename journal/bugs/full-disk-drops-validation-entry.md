# A full disk dropped an entry of `validation.jsonl`

**Status.** Fixed.

**Found by.** A reading of the journal.

**Symptom.** A validation that committed while a silo's disk was full had no entry.

**Cause.** The write's error was ignored.

**Fix.** The entry stays in memory and is written after a later record. Training continues, and an export
waits for it. A silo that is also killed while its disk is full gets the entry from the servers, without its
own metrics.

**Cost.** None.

**Test.** `tests/unit/silo/test_validation_log.py::test_entry_is_written_once_the_disk_has_space`
