# Directories with some suffixes were skipped

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `bank.md/` and `bank-a/2024-01.done/` were left out without a message.

**Cause.** The names of documents and markers were also applied to directories.

**Fix.** They apply only to files. A directory is judged by its content.

**Cost.** A run that skipped such rows resumes only after they are moved away.

**Test.** `tests/unit/data/test_directory_entries.py::test_directory_is_read_whatever_its_suffix`.
