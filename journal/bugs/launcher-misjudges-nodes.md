# `local` hung, gave up or hid an error

**Status.** Fixed.

**Found by.** The independent `user`, `operator` and `clients` tests.

**Symptom.** After an edit of the job file, a worker's crash hung `local`. Under `/usr/bin/time`, finished nodes restarted for ever. An
emptied bank that needed 80 s failed a finished run. After a bank's error, `status --watch` showed `stopped` and never ended.

**Cause.** A restarted node read the user's file again. A status counted only with the wrapper's process ID. Each exit of the finished
orchestrator counted as a crash. The run's state was the orchestrator's alone.

**Fix.** The launcher compares the job after each start, and stops with the cause. A status counts if it is newer than the start. The
orchestrator's exits count only once no unfinished silo runs. A stopped run shows a node's failure since the last launch.

**Cost.** One parse of the job per restart.

**Test.** `tests/cluster/local_runs/test_launcher_failures.py`.
