# The consortium file was not durable when reported as written

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** An emulated power loss brought back the earlier file, with a dropped certificate. `synth` lost all its
files.

**Cause.** `open_replacement` left the fsync of the directory to its callers, and one omitted it. `synth` fsynced
nothing.

**Fix.** `open_replacement` fsyncs the directory itself, and `synth` uses it.

**Cost.** `synth` waits for its files to reach the disk.

**Test.** `tests/unit/cli/test_durable_files.py::test_command_outputs_are_durable`
