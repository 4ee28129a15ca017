# `report` said that no validation had run if its entry was damaged

**Found by.** A lead of the independent `result-fixes` test.

**Symptom.** An entry of `validation.jsonl` with a wrong checksum was omitted without a note.

**Cause.** The reader returned only the intact entries.

**Fix.** The page says that an entry is damaged.

**Cost.** The file is read twice.

**Test.** `test_damaged_validation_is_not_reported_as_absent`.
