# One party could restart a finished run, or pass a bank's review with false text

**Status.** Fixed.

**Found by.** An independent reading of `agent/` against "Faults and trust" in [the agents' page](../../docs/agents.md).

| Symptom | Cause | Fix |
|---|---|---|
| One party's rejection of an approved amendment put a finished run back into `training`, without its release step | The revision counted only amendments without a rejection, so it could decrease | All approvals make an amendment final. A late rejection fails the run. A party's `finished` is final too |
| An agent accepted approvals and submissions under its party's retired key, and signed them with the new key at its next reload | It trusted every key in its identity, to recognize its own approvals after a lost disk | Such an approval counts as a disclosure, in memory, and grants nothing |
| `approve` accepted two private runs with one seed without any warning, also on an empty disk before the agent had caught up | Only the automatic path compared seeds and waited for the servers. `--show-job` and a replica's `runs` omitted the reason | Both paths wait, every view shows the reason, and one command cannot approve a seed's first two runs |
| A server that withheld approvals from a bank with a lost disk got a repeated seed past a manual approval, or twice `max_private_runs` | The check before a start covered only the seeds of automatic approvals | An approval records how many runs with its seed were known, and the check covers the count. It no longer compares clocks |
| `runs` showed `training.trial=true` for a job that releases its model | A submission's `parameters` were free text | Each party compares them with the job |
| `--show-job` showed a comment as a key | `str.splitlines` splits at U+2028 and U+0085, and TOML does not | It splits at line feeds |
| Assessing a 24 KB job took 621 MB, and a 59 KB job 13.6 s of CPU time, at every party and for any member | `tomllib` is quadratic in the parts of a dotted key. By extrapolation, 256 KiB needs over 60 GB | The child parses under limits of 256 MiB and 3 s first |
| A member past its statement limit could stop replication between two other agents for good | One such statement refused its whole batch, on every connection | Replication skips only that statement |

A pattern that counts a key's dots was rejected: it would have to tokenize TOML, and the limits also cover other slow inputs.

**Tests.** `tests/unit/agent/test_untrusted_statements.py`.
