# A standby kept the server state of every aborted attempt

**Status.** Fixed after 0c1e8b0.

**Found by.** The independent `review` test.

**Symptom.** After ten aborted attempts of one step, the active coordinator had 2 server states and its standby 11.

**Cause.** A staged payload was forwarded, but not its abandonment.

**Fix.** Each staged payload names the abandoned ones before it. None is forwarded while 64 MiB are queued, and answers to requests wait for send capacity.

**Cost.** None.

**Test.** `tests/simulation/test_standby_copy.py::test_standby_removes_the_payloads_of_aborted_attempts`.
