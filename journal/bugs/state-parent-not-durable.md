# New parents of a state directory were not fsynced

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `--state-dir state/north`, an emulated power loss removed both servers' chains and every silo's head.

**Cause.** The monitor, `local`, `check` and `reference` each called `mkdir(parents=True)`, and at most the direct
parent was fsynced.

**Fix.** All use `atomic_file.create_directory`. A node also fsyncs the ancestors of an existing state directory,
because a killed process or a restore may have created it. Ancestors that the user cannot read and write are skipped,
which also lets a node start under a parent with mode 0711.

**Cost.** One directory fsync per ancestor at start-up.

**Test.** `tests/unit/cli/test_durable_files.py::test_state_directory_is_durable`
