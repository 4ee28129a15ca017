# A server's failure during the added validation left the run waiting forever

**Symptom.** After a release without a bank, every node restarted to add the validation. One coordinator was killed between the two servers'
writes of that record, and restarted 14 s later. The run then waited for nodes that had exited with status 0.

| Killed | Cause | Fix |
|---|---|---|
| Helper | After `--absence-timeout`, the orchestrator restored the earlier end and finished its nodes. The next session committed the pending record, which reopened the run | No end is restored while a record is pending |
| Orchestrator | A silo that had the final model exited after its linger time. The second export waited for it, because only `--steps` allowed an absent bank | An export that repeats a released step omits absent banks without `--steps` |

An export still needs one silo. If all have exited, they must be started again.

**Tests.** The last two in `tests/cluster/validation/test_omitted_validation.py`.
