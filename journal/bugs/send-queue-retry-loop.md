# A large step was retried forever on a healthy link

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** Every attempt aborted with `a silo lost its connection`, once an executor's material for one
worker exceeded 1 GiB.

**Cause.** The executor dealt all chunks of its window at once, and a connection aborts above 1 GiB of unsent
bytes. A worker's tasks did not wait for their send queues either. The opposite mistake dropped a sum above 8
MB for a healthy standby, because its parts leave in one burst.

**Fix.** An executor deals a task only while its connection holds at most 16 MB and its paced queue at most 64
MB. Running tasks, at silos and workers, wait above 128 MB. The limits differ so that a running step's
messages never wait for the next step's material. A standby's backlog limit grows with the sum's part count.

**Cost.** Material above those limits is dealt later. Speed was not measured.

**Test.** `tests/unit/silo/test_backpressure.py::test_silo_deals_only_while_its_send_queue_has_capacity`,
`test_worker_task_waits_while_a_send_queue_is_full` and
`test_standby_gets_all_parts_of_a_large_sum_but_no_unbounded_backlog`.
