# `audit` failed a healthy run whose evidence was from different steps

**Status.** Fixed.

**Found by.** The design review of evidence files.

**Symptom.** Files that were written during training failed `agreement` or `silo_head`.

**Cause.** Earlier evidence could not be told from that of a server that has lost records.

**Fix.** Evidence has the time of the node's newest record, and says whether a server was running. A running server may
lack records if the other node's newest one committed after the server's evidence, because both servers held the whole
chain then. Such a silo head is reported as not compared. Excusing every running server, or the earlier file, was
rejected: both pass two restored servers that are waiting for their banks. The modification time of `head.v1` was
rejected too, because a copy changes it.
The first version also excused a head against the evidence of an earlier run, which an independent test found.
The head's setup record must now be the servers'.

**Cost.** Evidence has version 3, and a head slot 9 more bytes. The comparison uses two hosts' clocks. A running,
restored server whose clock is behind by more than the time since the lost commit would pass; a stopped one never does.

**Test.** `tests/unit/cli/test_evidence.py::test_evidence_from_different_steps_of_a_healthy_run_passes`,
`test_a_silo_may_have_seen_records_since_the_servers_wrote_their_evidence` and
`test_restored_servers_fail_the_audit_while_they_run`
