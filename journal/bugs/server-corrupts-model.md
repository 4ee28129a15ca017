# A server can corrupt the model, remove rows from a sum or send a false error

**Status.** The false error is fixed. The other two are open.

**Found by.** A review of 6bd944d, with a patched server.

**Symptom.** An error in a share changes the model, and no party notices. An error before the ReLU zeroes all
rows but one, and another bank computes that row from the sum. Nodes printed a server's error, with its advice
to relax an option, as their own.

**Cause.** Nothing authenticates shares. `Finish` and `ChainFailure` became the receiver's exception
unchanged.

**Fix.** Another party's text is printed as `NAME reports: "..."`, and cannot end that quote. `local` names
the node where the error began. Authenticated shares are a new protocol, and were not attempted.

**Cost.** Such error lines are longer.

**Test.** `tests/cluster/tampering/test_undetected_deviations.py::test_error_of_a_peer_is_printed_as_its_claim`;
expected to fail: `test_server_cannot_corrupt_the_model_unnoticed`,
`test_server_cannot_remove_rows_from_a_committed_sum`
