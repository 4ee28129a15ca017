# An agent stayed down after a full disk, and hid that it was cut off

**Status.** Fixed.

**Found by.** Running agents in network namespaces with silent partitions, and on a full `tmpfs`.

| Symptom | Cause | Fix |
|---|---|---|
| With a full disk, or an address that was not up yet, an agent exited with status 2, so its systemd unit would never restart it. At a server, that stops every `submit` | `raise ... from None` unwrapped the exception group and erased the `__cause__` that marks a transient failure | The error keeps its cause, and the status is 75 |
| 35 s into a partition, `runs` showed an outdated list without a warning, and nothing warned after a decision. The log's last word on a restored connection was `no connection` | The agent recorded only whether it had ever synchronized | It tracks each open connection. The commands warn, and the log has each reconnection |
| A message that exceeded the socket's buffers, such as a large sweep, waited without limit for a paused peer | Only reads had a timeout | Writes have the same one |

**Tests.** `tests/cluster/agents/test_agent_connections.py`.
