# A power loss removed entries of `validation.jsonl`

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Acknowledged validations were missing after a power loss, and never came back.

**Cause.** The file was never fsynced, unlike the snapshot and `finished.v1`, which suppress the replay.

**Fix.** An entry is fsynced before the silo's position passes it. A subscription also requests the
validations that the file lacks, even those before a snapshot.

**Cost.** One fsync per validation, not measured.

**Test.** `tests/unit/silo/test_validation_log.py::test_entry_is_durable_before_the_record_is_acknowledged`
