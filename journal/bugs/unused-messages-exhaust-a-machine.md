# Unused messages could exhaust a machine with several processes

**Status.** Fixed.

**Found by.** A reading of the [limit on unused messages](../independent-reading.md#the-limit-on-unused-messages).

**Symptom.** A deviating peer could make each of three workers on one machine queue half of its memory. The kernel would then kill a process.

**Cause.** The limit counted only the process's own queues.

**Options.** A share for each process needs the number of processes, which the consortium file does not give, and refuses a worker with uneven honest load.
A counter in shared memory misses processes of other users and containers, and keeps the bytes of a killed one.

**Fix.** The kernel already counts all processes. A process that holds over 64 MiB reads the available memory of its machine and cgroups after each further 64 MiB.
If less than a sixteenth is available, and less than the process itself holds, it refuses the connection. Each process can still take 64 MiB unchecked, and one message.

**Cost.** 0.6 ms per 64 MiB that such a process receives.

**Test.** `tests/unit/system/test_backlog.py::test_unused_messages_of_three_processes_fit_in_their_machines_memory`. It asserted that the fixed limit is a third of the memory.
It now fills the queues of three processes on a simulated machine, in turn and concurrently, and applies the same bound to their sum.
