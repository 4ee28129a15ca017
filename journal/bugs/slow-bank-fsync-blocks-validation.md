# One bank with 3.5 s per fsync made a validation fail for ever

**Found by.** The independent `power` test.

**Symptom.** Steps committed, but every attempt at the validation aborted with `bank-01 is disconnected`: 21 aborts in 150 s.

**Cause.** The bank stored its own metrics in the event loop. Two fsyncs stopped its heartbeats for more than 6 s, and each retry repeated them.

**Fix.** A trace of every fsync in an event loop found 30 call sites. At a bank, all that follow its start now run in one thread, in order: own metrics, the head, the release,
the validation log, the model and the final metrics. Validations and exports are applied in that thread. Steps, checkpoints and the setup are applied in the loop, because attempts
read the state meanwhile, and their files follow before the bank reports the record. While that thread is blocked, the bank answers pings as not ready, so a replica can take over.
A coordinator writes `pending-nodes.v1` in a thread during training.

The thread of the head's periodic fsync was not reused: a blocked one must [not block a validation](validation-blocked-by-fsync.md).

A later change moved the rest of a fault-free run to threads: opening the state directory, the chain and the head, closing the head, and each server process's record of the run's end.
A server process still acknowledges the end only after that write.

**What stays in an event loop.** A restarted node fsyncs the small state files that it reads, before its first connection. So does a coordinator that changes its role, while it has connections.
Under `defer`, the helper also writes each new deferred plan in its event loop, with two fsyncs. A trace of restarts and deferrals showed these calls; no slow disk was tried.
Both are open. The reads are in constructors, and the write is part of the synchronous admission of a plan, so a thread needs new suspension points in elections and proposals. That was not attempted.

**Cost.** One hand-over to a thread per checkpoint, validation and export. A step has none.

**Test.** `test_no_event_loop_calls_fsync_at_the_start_or_the_end_of_a_run` in `tests/cluster/storage/test_blocked_silo_disk.py`.
`test_no_event_loop_calls_fsync_at_a_restart_or_a_takeover` and `test_no_event_loop_calls_fsync_for_a_deferred_plan` are expected to fail.
