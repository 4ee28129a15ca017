# Four mismatches with a bank's hosts

| Symptom in 0.2.0 | Cause | Fix |
|---|---|---|
| A node started by hand could dump core | Only the systemd units set the limit | Each node sets `RLIMIT_CORE` to 0 before it reads a key. `PR_SET_DUMPABLE` was not used: `exec` resets it, and it restricts `/proc/PID` |
| A silo dialled 48 times per second while the servers were down | The backoff stopped at 0.05 s, for quick restarts | The limit rises to 5% of the backoffs so far, up to 0.5 s: by calculation 2.7 attempts per second and address. A constant 0.5 s would also slow every quick restart |
| `CPUQuota=` was ignored | `get_core_count` read only the root cgroup | It walks the enclosing cgroups, as the memory limit does |
| At HZ=100, `TCP_RTO_MIN_US` was not set | It shared one `suppress` block with the refused `TCP_DELACK_MAX_US` | One block for each option |

With three silos on one shared machine, the next step committed 0.58, 0.68 and 0.82 s after the last server process logged `start`
following a 12 s outage, and 0.36, 0.42 and 0.65 s following an immediate restart.

Tests: tests/unit/runtime/test_process_limits.py and tests/cluster/network/test_bank_security.py.
