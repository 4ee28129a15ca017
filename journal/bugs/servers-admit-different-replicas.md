# At their limit on open files, the servers admitted different replicas

**Status.** Fixed.

**Found by.** CI, after an unrelated change to the order of tasks. In the simulator, 2 of 10 seeds show it at fcc3a9c too.

**Symptom.** The limit covered one of two standbys, and neither followed the run. If it covered no standby, a bank with
two replicas blocked the steps.

**Cause.** Each coordinator admitted the replica that reached it first. A replica needs both, and after a refusal
it reconnected at once to the one that had admitted it. The split ended only if the other's retry fell into that gap.

**Fix.** At capacity, a new replica evicts one that has not subscribed, if that has a higher replica index (then silo
index) or was welcomed over 5 s ago. The timeout covers a replica that can reach only one server. A subscribed replica,
and another bank's only replica, are never evicted. At first an evicted replica 0 could evict its successor again, which an
independent test saw block a bank 300 ms away. A successor now has the whole 5 s.

**Cost.** None below the limit. At the limit, replicas that wait for the other server may reconnect every 5 s.
With two such replicas, the healthy one took 7 to 28 s to be admitted, against 2 s before.

**Test.** In `tests/simulation/test_silo_admission.py`: `test_servers_that_admit_different_replicas_agree_on_one`,
`test_servers_that_admit_standbys_of_different_banks_agree_on_one`,
`test_evicted_replica_does_not_evict_its_successor_on_a_slow_link` and the unchanged
`test_standby_is_refused_if_it_exceeds_the_limit_on_open_files`.
