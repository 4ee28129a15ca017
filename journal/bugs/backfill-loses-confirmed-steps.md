# A disk loss during a backfill lost steps that both servers had confirmed

**Found by.** The independent `suspects` test. The independent `operator` test of the next release found the two related faults below.

**Symptom.** An emptied helper confirmed further steps while it [copied old records in the background](../backfill.md). The orchestrator then lost its disk.
Both halted with `Neither server has an intact copy of record 298`, and no bank could get a model.

**Cause.** The helper voted with an incomplete chain, so a confirmed step did not have two usable copies.

**Fix.** The backfill, its excerpts and its four messages are gone. A server votes only after it has stored every record and retained payload.
A database that 0c1e8b0 left with uncopied records counts as corrupt, so the ordinary repair completes it, authenticated by its head.

Letting a run continue without its old records would have kept the short recovery. But `verify` and `audit` need the whole chain, and so does a bank with an old head.

**Also.** `status` showed `uncopied_record_count` 0 after a restart in mid-backfill, although the server had confirmed steps. No server is in that state any more,
and the field now counts what a synchronization has yet to store. After a run's end, the intact server exited 10 s into the other's copy, which did not count as progress. Now it does.

**Speed.** The copy decoded each record seven times and checked its link three times.

| Change | Receiver's processor time for 204,000 records |
|---|---|
| The spool remembers each batch's retained entries, and the store trusts its links | 8.0 s |
| The store passes its retained indexes, so the database does not scan for them | 6.6 s |

Each is one run of two ledgers in one process, on a loaded machine. The next batch is also requested before the last one is verified, and validations' payloads are fsynced 16 at a time;
those two were not timed by themselves. What remains is one decoding to verify (2.2 s), and one each for the insertion and the parity (4.4 s).

**Cost.** `benchmarks/long_chain.py --steps 200000`, alternately, on 32 cores with a load average of 50 to 70. The copy before the backfill existed took 15 s at a load of 31 to 40.

| An emptied helper, s | 0c1e8b0 | Now |
|---|---|---|
| Until the third commit | 0.9, 1.3, 1.2 | 6.8, 8.6, 7.7 |
| Until it has every record | 21.1, 22.6, 19.8 | The same as above |

**Tests.** `tests/unit/commit/test_chain_copy.py`, `tests/simulation/test_chain_copy_faults.py`, `tests/cluster/storage/test_chain_copy_kills.py`,
and `0c1e8b0/backfill_interrupted` in `tests/cluster/compatibility/test_released_formats.py`.
