# A process in a busy loop kept its connections, and was never restarted

**Found by.** The promise checker, on separate machines.

**Symptom.** The process kept its connections for 10 minutes. It then stayed alive, so no supervisor restarted it, and a run that needed it waited for ever.

**Cause.** The heartbeat thread cannot tell a loop from a long computation, so it had one long limit, and ending the heartbeats frees no process.

**Fix.** The heartbeats end after 60 s. If the computation then ends, the limit becomes twice its duration, so the retry completes. After 10 minutes, the
thread exits the process with status 1. No attempt could outlast that limit before either. Seconds without CPU time do not count, because a blocked disk can recover.

An exit after 60 s was rejected: the restarted process would not remember the duration, and would end a long computation in every retry.

**Cost.** A process's first computation of over 60 s aborts one attempt. A loop in native code that holds the GIL loses its connections after 6 s, but does not exit.

**Test.** `test_busy_loop_loses_its_connections_within_a_minute`, `test_retry_of_a_long_computation_keeps_its_connections` and
`test_process_in_an_infinite_loop_exits_and_is_restarted`.
