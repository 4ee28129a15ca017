# A coordinator with a full disk disqualified its standby

**Found by.** The independent `election-fixes` test.

**Symptom.** Every node restarted while replica 0's disk was full. Training waited for an operator, although replica 1 was current and had space.

**Cause.** A coordinator knew of a full disk only after a failed write. It led the link, the follower durably stopped being a candidate, and the leader then could not store its term.

**Fix.** A coordinator writes a probe file of 64 KiB if it starts without a link, and before each link that it would lead. After any full disk, it forms no link and asks for no votes until a probe succeeds.
The election's rules are unchanged, because a refused link equals a lost connection. A disk that fills between the probe and the standby's admission still causes the wait, as any loss of the leader does then.
A first version also made the follower wait for its probes, and a standby with slow writes then missed the limit of `test_standby_with_slow_fsyncs_is_admitted`.
It still missed it without those probes: its copy took another round of 7 s whenever the lag fell by chance, as from 133 to 129 records. A further round now needs a fall of 10%.

**Cost.** One write without fsync per link, not timed. A takeover has none. Commits wait for more records of a standby that copies only slightly faster than the run trains.

**Test.** `test_coordinator_with_a_full_disk_leaves_its_standby_a_candidate`.
