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

**Reads.** Each read of a state file called fsync, because a killed writer may have left the value only in memory. That blocked a restarted node's event loop, and a coordinator's at each change of its role.
The reads are in constructors, so threads would have added suspension points to elections. Instead, a node fsyncs all its state files once, in a thread, after it has locked the directory. No read calls fsync.

**Deferred plans.** The helper wrote each in its event loop, and so did the orchestrator of a job with top-ups. Both now use the thread of the final plans, before the `Accept` and the `Announce`.
The helper admits the plan into a copy of its history, and keeps the copy only after the write. So a proposal that closes meanwhile does not use up one of the step's two plans.
A session reads the file only after that thread is idle.

**What stays in an event loop.** Writes that happen once: a failed range check and its clearing, which end or precede training, a new run's module fingerprint, and the removal of an end or a failure that no longer applies.

**Cost.** One hand-over to a thread per checkpoint, validation, export and new deferred plan. Any other step has none.

**Test.** The three `test_no_event_loop_calls_fsync` tests in `tests/cluster/storage/test_blocked_silo_disk.py`, and `tests/simulation/test_plan_admission.py`.
`test_value_of_a_killed_writer_is_durable_before_it_is_read` replaces a test that required the fsync in the read itself.
It passes even if no node calls `sync_state_files`, so `tests/cluster/storage/test_durable_reads.py` checks the reads of restarted nodes.
