# A distant bank missed a halt and stayed in `connecting`

**Found by.** The independent `suspects` test.

**Symptom.** Both servers were restored from old backups, halted and exited before a bank with a round trip of 200 ms had reconnected. That bank never got the `rewind` command.

**Cause.** A halt went once to the open connections.

**Fix.** After a halt, a coordinator answers each new connection of a bank with the reason, and the orchestrator stays until every bank has been told, for at most 5 s.
The helper does not wait: the orchestrator repeats its halt, and a bank that has been told never connects again. A bank that is down for longer still waits for the servers, as after any crash.

**Cost.** With an absent bank, the orchestrator exits 5 s later.

**Test.** `test_bank_that_connects_after_a_halt_gets_its_reason` in `tests/cluster/storage/test_late_rewind.py`.
