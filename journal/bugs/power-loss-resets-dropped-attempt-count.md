# A power loss reset `dropped_attempt_count`

**Status.** Fixed.

**Found by.** A [further case](../models-elsewhere.md) of the independent `power` test.

**Symptom.** After a start with an empty `status.json`, the count began at 0 again. It is how an operator notices a server that drops attempts.

**Cause.** The count was read only from that file, which is replaced without fsync.

**Fix.** A node without a readable status takes the newest count from `events.jsonl`. That file is only appended to, so a power loss takes only its unsynced end.

**Cost.** Such a start reads at most 2 MiB of events. Attempts that were dropped just before the power loss can still be missing.

**Test.** `test_dropped_attempt_count_survives_an_empty_status`.
