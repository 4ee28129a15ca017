# Ctrl-C during a command's imports printed a traceback

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** SIGINT in a node's first second printed a KeyboardInterrupt traceback.

**Cause.** Typer converts the interrupt to an exit status, but the command's module is imported before Typer runs.

**Fix.** `run_command` returns 130. Before it starts, Python's default handling applies, as in any Python program.

**Cost.** None.

**Test.** `tests/unit/cli/test_process_environment.py::test_interrupt_during_the_import_of_a_command_prints_no_traceback`
