# Status misreported a faulty disk and a missing approval

**Status.** Fixed.

**Found by.** A review of the journal.

**Symptom.** With a server's fsync blocked or its disk full, the nodes named nobody or a working
party. A helper that awaited its operator's approval named itself, and no status gave the reason.

**Cause.** Only connections and pings decided who was named. A blocked thread affects neither, and a
full disk ends each session, which looks like reconnections.

**Fix.** The ledger times its threads' calls. A coordinator with a full or blocked disk tells every
connected node, which names only that server until the next commit. `Waiting` carries a cause from a
fixed list, so that a server cannot put text into another party's status.

**Cost.** A new message, `DiskFault`. Speed was not measured.

**Test.** `tests/cluster/storage/test_blocked_disk.py`,
`tests/simulation/test_wait_status.py::test_server_with_a_full_disk_is_named` and
`tests/simulation/test_wait_status.py::test_helper_that_awaits_approval_does_not_name_itself`
