# Under agents, a run on a standby never ended, and a reload stalled peers for 30 s

**Status.** Fixed.

**Found by.** Deploying agents from the guide, with each server on two loopback addresses, and repeating the agents' tests on a busy machine.

| Symptom | Cause | Fix |
|---|---|---|
| With a server's first machine and a bank's replica 0 both lost, the banks had the model, but the run stayed `training`, held its slot and restarted its nodes every 20 s | Only a party's first agent reported `finished` | An agent with a standby reports it too. A bank's replica does not, because that would shorten the time in which replica 0 gets the model |
| After all agents reloaded one consortium file, three logged `no answer within 30 s` | A TLS handshake that ended after its listener had closed left a connection that nobody served | `agent/listener.py` closes every connection with its server |
| After both servers lost their disks, the orchestrator's `reason` sometimes lacked the values for the rewind. A test failed on it once | A bank's outcome stopped the runner before it had stored its own failure | `runs` reads the cause from the node's status file |
| The guide's rotation removed the agents' addresses, and did not give a bank's new certificate to the other banks | It was written for nodes only | The guide has both, and an agent logs whose signatures it cannot verify |

**Tests.** `test_standby_machine_reports_the_end_of_a_run` and `test_reload_closes_a_connection_whose_handshake_is_open` in
`tests/unit/agent/test_statements.py`, and `test_outcome_of_another_party_hides_no_local_cause` in `tests/unit/agent/test_untrusted_statements.py`.
