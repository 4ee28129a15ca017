# Ending a run, and naming a paused server

## The problem

The orchestrator sent `Finish` once and exited. A black-box check killed a node just after the export
record and restarted it: in 3 of 4 trials one node then tried to connect forever. A replica that was
restarted after the end got no model, and restarted servers did not help, because they waited for
every other bank's head.

No protocol lets every node learn that every other has learned the end. So the choice is who waits,
and for how long.

## Options

These were compared by listing failure orders, not by measurement.

| Option | Why not |
|---|---|
| A node that knows the end exits at once when restarted | A coordinator could then never serve a late silo, and a lost acknowledgement would never be repeated |
| Servers never exit | `wait`, systemd and `local` all take the exit as the end |
| Every node with the final export times out when idle | One orchestrator outage of 10 s before it hears `Applied` would strand it without silos |
| Every node also remembers a stop by `--steps` | A helper that starts 10 s before the resuming orchestrator would exit |
| **Chosen:** the orchestrator stores the end first. Server processes acknowledge it, and are awaited without limit by the process that committed the export. Only a *restarted* node that knows the end times out | A hang needs a second failure within the final exchange, a lost disk, or a spare replica that stays down. `--linger` serves those |

## A spare replica that returns after the servers have exited

It still waits. Its only sources are its own disk, which predates the end, and the two servers, whose
silence looks the same during an outage. No option was both simple and safe:

| Option | Why not |
|---|---|
| A spare exits after a timeout | An outage that outlasts the timeout removes the standby, or the bank's only working node, while the run goes on |
| The servers wait for every replica that they have seen | A retired replica then keeps both servers running forever |
| It asks its bank's other replica | Silos have no listener, and that replica has exited too |
| It exits if its head is near the last step | The servers may have stopped just there, and then need a replica of every bank |

Nothing is lost: the run ends only once another replica of the bank has the model.

### Waiting longer for a node that is known to be down

After faults near the end, 2 of 47 checked runs left a spare replica or the helper waiting. Reading the
code gave two causes: the orchestrator waited only 10 s for a replica, and after its own restart it knew
of no replica and of no missing acknowledgement. Those runs were not reproduced one by one.

A longer `--linger` would delay every restart of a finished node. So each coordinator now keeps the nodes
that have yet to learn the end in `pending-nodes.v1`, and waits up to 60 s for those alone. A retired
replica delays the servers' exit once, and no bank's. A node that is down for longer still waits.

### Remembering a spare across the loss of the orchestrator's disk

With two replicas of every bank, 9 of 1,200 simulated schedules still needed an operator. In each, the spare had
connected earlier, and the orchestrator had since lost the file with its disk or in a power loss. The file is now
replaced atomically and fsynced. The helper keeps the replicas too, and sends them when a session begins. 4 of
the same 1,200 seeds then needed an operator, all after both servers had been restored from backups.

No safe rule removes the rest. A spare that neither server remembers has a disk that is the same whether the run
has ended or both servers are down, and in the second case it may be its bank's only working node. "It has seen the
last step" does not separate the two: the validation and the export follow that step and need a replica of each bank.
A replica that has applied the final export already exits by itself.

## Wrong guesses

- "This process committed the export" was first tested as "the head has changed since start-up". An
  orchestrator with an empty disk copied the chain and then waited forever for workers that had exited.
- A replay passes older exports and overwrites the model file, so a silo removes its `finished.v1`
  before it writes any export.
- A silo counted as finished once `Finish` was *sent* to it. Behind a relay that delayed data by 40 ms,
  the helper's close overtook that message in 3 of 3 runs. The silo dropped both connections with the
  message unread, and waited forever. It now answers with `Finished`, and the orchestrator lets the
  helper exit only after that. Reading on after the helper's close would have fixed that order alone,
  and not a connection that breaks.
- `finished.v1` had no checksum, since it only shortens waits. One flipped bit could still turn a
  pause by `--steps` into the final end.

## Naming a paused server

Only the heartbeat timeout noticed a paused helper or worker, after about 7 s. Each coordinator now
compares its links' byte counters every 0.1 s, pings a link after two silent ticks and names it after
six. A link in use carries no ping. Closing a dead server's connections also disconnects the banks and
the peer worker, so those are named only 0.5 s after the last server process has returned.

A session's tasks are cancelled some event loop iterations after its connection closes. Once, the
orchestrator's status task ran in that gap and named all banks for a whole outage of the helper. A
closed session now reports no state.

The test of a paused server had required no `stall` event at all. It now requires that stalls name only
the paused server processes.
