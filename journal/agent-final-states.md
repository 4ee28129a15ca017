# Final states and departed parties under agents

The independent `agents` test showed that `finished` and `cancelled` could both change, and that an agent with an empty disk lost every run of a
bank that had left. Nothing here was timed, because the choices are about what can be true.

## A cancellation that crosses the end

A bank must be able to cancel alone, also while cut off, and a run must finish without a dead bank's agent. So one set of statements gives
`cancelled`, another gives `finished`, and some agent later has both. No function of the set alone keeps both final.

| Option | Result |
|---|---|
| `finished` wins, as in 0.3.0 | The cancelling bank sees its cancellation vanish |
| The cancellation wins | Any party can cancel a run of last year |
| The earlier signed time wins | The state still changes when the other statement arrives, and a clock decides |
| `finished` needs every party's outcome | Final, but a dead agent holds a slot for ever |
| A cancellation needs the orchestrator's confirmation | A server can keep a bank in a run |
| **The first final state at each agent stays** | Chosen. The log is append-only, so the order survives a restart |

Two agents can then disagree on the word, and each `reason` states the other event. An agent with an empty disk may get the other order.
The property test also found `cancelled` changing to `rejected`, which the first version of the fix had missed.

A first draft refused `cancel` after any party's `finished` outcome. One lying party could then have kept a bank in a run, so only the party's own evidence counts.

An amendment with another release step or a rewind still reopens a finished run. Every party approves it by hand, and logs of 0.3.0 have such runs.

## The end of a fetch

The first draft ended a fetch once every party had an outcome. In 0.3.0's logs the servers usually have none, because they were stopped while they lingered, so
every old fetch would have taken its slot again. It now ends with the banks' outcomes.

The first fix also started no silo at a bank with a `result.json`. The independent `agent-fixes` test showed two regressions: a deleted model file was never restored,
and an omitted validation could not be added. The silo already decides both, so every bank starts it again, and only its failure is ignored.

## A run's workers and standbys

The first fix kept the layout that each machine had at its first start. The same test started a run while the parties installed a file with a second worker, and the
run never trained. A bank with an empty disk had nothing to keep. The orchestrator's assignment now states the layout, and a machine that lacks one of its processes waits with that reason.

## A departed party's statements

| Option | Result |
|---|---|
| Keep old certificates in the consortium file | A new file format, and a step that operators would forget |
| Accept them unverified, since such a run cannot start | A server could forge approvals for a bank that joins later |
| Bind the certificates in each approval | 2,000 certificates exceed a statement's 8 KiB, and old logs lack them |
| Each party endorses them for itself | Fails for a party whose disk was lost before the departure |
| **Both servers endorse them** | Chosen. It needs only the assumption that the servers do not collude |

A single endorsement waits in memory, so every line of the log is still a verified statement. One suffices for a cancellation: the other server may have
installed the next file before the bank cancelled, and a server can cancel the run itself anyway.
