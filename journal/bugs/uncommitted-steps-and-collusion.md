# Uncommitted steps, and a server with a bank

**Status.** Open.

**Found by.** A reading of the journal of 6bd944d.

**Symptom.** Under `wait`, banks unmask up to two steps that never commit. A server and one bank unmask the server
weights, and under `defer` the sums of two attempts at one step, whose difference nearly isolates a late bank.

**Cause.** The early seeds and the masks on the weights are part of the protocol.

**Fix.** None was built. Only a job with silo weights has such sums, and it needs every bank's consent. Protection
against collusion is another protocol.

**Cost.** None.

**Test.** Expected to fail:
`tests/tampering/test_undetected_deviations.py::test_bank_cannot_unmask_a_step_that_never_commits` and
`test_server_with_a_bank_cannot_unmask_the_server_weights`
