# A log that nobody reads

**Problem.** With standard error on a full pipe, a restarted silo stayed in `preparing`, and an orchestrator's status froze while it
trained on. The monitor's thread printed events between its writes of `status.json`, and a silo printed its profile before it connected.
Five places in the nodes wrote to the stream, and so can a library's warning or a user's `torch` layer.

| Option | Result |
|---|---|
| Move the two known writers to a thread | Leaves the others, including the line that a failing node prints before its exit |
| Set `O_NONBLOCK` on the descriptor | The flag belongs to the open file description, so the parent shell would get `EAGAIN` too. A write to a stalled disk still blocks |
| Replace `sys.stdout` and `sys.stderr` in every node | Chosen. No Python writer can block |

None of the rejected options was built. The queue holds 1 MiB and then drops whole writes. `events.jsonl` still has every event. At its
exit a node waits up to 5 s for each stream, so that its last error line arrives on a loaded machine. Native code that writes to
descriptor 2 itself can still block.
