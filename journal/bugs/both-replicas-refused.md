# Data that changed before the setup locked its bank out

**Status.** Fixed.

**Found by.** An independent test. A bank that corrects its file before the setup was a lead from
the same test, and was confirmed.

**Symptom.** Two replicas with different data could both exit, and were refused on every restart, although no
record existed. So was a single bank that corrected its file. After a restart of the servers, the other banks
exited instead.

**Cause.** Each coordinator treated the first hello that it saw as final. A silo derived its row indexes once
per process.

**Fix.** Before the setup record, both coordinators prefer the replica with the lowest index, and no replica
exits. If a bank's data changes, the coordinator ends the session, and the other silos derive their layout
again. A first attempt preferred the connected replica. Each replica then kept one coordinator and was refused
by the other without end.

**Cost.** One reconnection of all silos per change before the setup.

**Test.**
`tests/cluster/admission/test_shared_inputs.py::test_replica_with_the_lowest_index_defines_the_data_before_the_setup`
and `test_bank_may_correct_its_data_before_the_setup`.
