# The upload cap missed a task's later inputs

**Status.** Fixed.

**Found by.** The independent `datapath` test.

**Symptom.** With 300 classes and a cap of 2 Mbit/s, a bank sent 32.4 Mbit/s.

**Cause.** Every input after the first, and every input for the secondary server, bypassed the link scheduler.

**Fix.** They use `Connection.send_capped`. Under an operator's cap it queues a copy ahead of all bulk messages, and otherwise it is `send`. Pacing them on a
measured link too was rejected, because they end a task and are small in most jobs.

**Cost.** One comparison per message without a cap.

**Test.** `tests/unit/net/test_upload_cap.py::test_message_is_paced_only_under_a_limit` and `test_later_inputs_of_a_task_are_capped`.
