# An earlier run's replica halted a new run if it connected before the setup

**Status.** Fixed.

**Found by.** The tests of [the earlier run's replica](earlier-run-replica.md).

**Symptom.** A spare replica that had kept its state directory halted every node of a new run with a false report of
lost records, or with its old range error. That happened before the setup, and also later if it had the same data.

**Cause.** Its head is missing from the chain, exactly as after a loss at both servers.

**Fix.** A silo stores the hash of its run's setup record with its head, and presents it. A chain with another setup
record has begun with two empty servers and an empty replica of every bank, which is how a new run starts, so only that
replica exits. On an empty chain, replica 0 decides for its bank, and any other exits alone. A timeout cannot decide
instead, because a spare that missed the earlier run's end connects long before the other banks start. An approved
rewind to the empty chain still halts the run for every replica that has not approved.

**Cost.** If both servers and replica 0 of every bank lose their disks together, training starts again from step 0. The
replicas that remember the lost records exit with the error, where they used to halt every node. `local` still ends at
any node's error. A head that an earlier release stored has no setup hash until the silo replays that record, so with
the same data it halts a new run after the setup. The silo's hello and head file have a new field.

**Test.** `tests/cluster/test_combined_faults.py::test_replica_of_an_earlier_run_does_not_halt_the_setup`
