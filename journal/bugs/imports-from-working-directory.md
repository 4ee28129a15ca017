# Child processes imported modules from the working directory

**Status.** Fixed.

**Found by.** A review of 6bd944d.

**Symptom.** A file `duotrain.py` in the working directory ran inside the nodes of `local` and inside a silo's
child processes, with their keys and rows.

**Cause.** `python -m` puts the working directory first on `sys.path`. Two of the four kinds of child process
lacked `-P`.

**Fix.** All four start with `-P`.

**Cost.** A PyTorch factory that only the working directory made importable now needs `PYTHONPATH`.

**Test.** `tests/cluster/tampering/test_working_directory.py`
