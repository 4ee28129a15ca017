# A node accepted another node's state directory

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** Swapped `--state-dir` options gave no error. A bank then continued another bank's `validation.jsonl` and
fingerprint log.

**Cause.** Only the job hash was compared, and both servers' keys match their common chain.

**Fix.** A node and `check` refuse a directory whose `status.json` has a committed step and names another party or role.
That file is used because the directories of earlier releases have it too.

**Cost.** A server cannot be started on a copy of the other server's directory. An empty one copies the chain.

**Test.** `tests/unit/cli/test_stored_state.py::test_state_directory_of_another_node_is_refused`
