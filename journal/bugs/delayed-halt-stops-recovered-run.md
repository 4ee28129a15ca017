# A delayed halt stopped nodes that had already applied its remedy

**Status.** Fixed. It came with the fix in [rewound-release-lost-on-full-disk.md](rewound-release-lost-on-full-disk.md).

**Found by.** An independent test.

**Symptom.** The orchestrator halted with "The servers lack record" while the helper's disk was full, and restarted from a
newer backup. Once the helper had space, every node exited with the old error, which advised a rewind.

**Cause.** The helper held the halt until it had written `rewound-releases.v1`, and then broadcast it on new connections.

**Fix.** While that write is pending, the other server's halt only ends the session, as if its message were lost.
A coordinator whose own halt was delayed exits with the error, but does not broadcast it.

**Rejected.** Discarding a coordinator's own halt would forget a refusal whose release lasts only for the session.

**Cost.** After such a halt, the remaining nodes wait for the halted server instead of exiting.

**Test.** `tests/cluster/releases/test_releases_on_full_disks.py::test_helper_with_a_full_disk_rejoins_a_restored_orchestrator` and
`test_delayed_halt_stops_no_other_node`.
