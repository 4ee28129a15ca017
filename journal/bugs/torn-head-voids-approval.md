# A torn write voids a silo's approval of a rewind

**Status.** Fixed by [the run table](../run-table.md). The text below describes release 0.2.0.

**Found by.** An independent test.

**Symptom.** After a power loss during a silo's first write of `head.v1` in a rewound run, the run halted and asked for
a new approval.

**Cause.** `rewind.v1` holds the hash of the whole head file. A torn slot changes that hash, while the abandoned head
remains current.

**Fix.** None attempted. The approval could name the current slot alone, but stored approvals must stay valid.

**Cost.** None.

**Test.** `tests/unit/commit/test_silo_head.py::test_approval_survives_a_torn_write_of_the_head`
