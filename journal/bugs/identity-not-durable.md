# A new identity directory was not fsynced

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** An emulated power loss after `keygen` or `local` removed the storage key, and with it the run.

**Cause.** `net/identities/identity.py` fsynced the new directory but not its parent.

**Fix.** It uses `atomic_file.create_directory`.

**Cost.** One directory fsync per ancestor and identity.

**Test.** `tests/unit/cli/test_durable_files.py::test_command_outputs_are_durable`
