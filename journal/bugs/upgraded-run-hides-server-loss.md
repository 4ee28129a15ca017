# After an upgrade, the loss of both servers hung the run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Running silos reconnected forever, and nothing named the loss.

**Cause.** The empty servers assumed the new setup version, and told the silos so without checking their heads.

**Fix.** A server with an empty chain checks the head first.

**Cost.** None.

**Test.**
`tests/cluster/faults/test_combined_faults.py::test_empty_server_checks_the_head_of_a_silo_with_an_older_setup_version`
