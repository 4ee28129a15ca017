# Uncommitted steps, and a server with a bank

**Status.** A limit, stated in docs/threat-model.md. Neither case changes a result.

**Found by.** A reading of the journal of 6bd944d.

**Symptom.** Under `wait`, banks unmask up to two steps that never commit. A server and one bank unmask the server
weights, and under `defer` the sums of two attempts at one step, whose difference nearly isolates a late bank.

**Cause.** The early seeds and the masks on the weights are part of the protocol.

**Fix.** None was built. Only a job with silo weights has such sums, and it needs every bank's consent. Protection
against collusion is another protocol.

**Cost.** None.

**Test.** In `tests/cluster/tampering/test_undetected_deviations.py`:
`test_bank_unmasks_at_most_two_uncommitted_steps_and_none_under_defer` and
`test_unmasking_the_server_weights_needs_the_keys_of_both_servers`.
