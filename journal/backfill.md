# An emptied server copies old records in the background

The background copy was [removed](bugs/backfill-loses-confirmed-steps.md) after 0c1e8b0.

## Problem

A server with an empty disk copied and verified the whole chain before its first vote ([long chains](long-chains.md)).
That took 10 to 12 s after 200,000 steps, against a target of 2 s. Training needs only the setup and the records since
the checkpoint.

## Decision

The server stores those and an excerpt of the older records, votes, and copies the rest newest first. The price is that
the old records have one copy for longer. `status` shows that period, and losing the other disk in it halts the run
until a backup has the old records. The steps that committed meanwhile survive on the incomplete server.

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Order | Newest first. Each batch is authenticated at once and stored in its own transaction | Oldest first: nothing is authenticated until the end, and a crash starts again |
| The setup, before it is linked | The receiver's own tag. An aborted attempt has one too, so the copy halts on a mismatch | Trusting the peer. Runs without tags copy everything first |
| Old validations and the newest export | Their records come first, because both servers must list the same ones for a silo. None is delivered before it is linked | Copying the validations' payloads first: two fsyncs each |
| A read of an uncopied record | It ends the session, like a corrupt one, and the next session awaits the copy. No caller can get a wrong answer | Making every reader of the ledger asynchronous. Only the two common cases wait: an old silo head and an old payload |
| `log`, `verify`, `audit` | Wait while the copy advances, and otherwise name the missing records | A partial log, which looks like skipped steps |
| The end of the run | One more synchronization, which awaits the copy | Delaying the helper's acknowledgement: the orchestrator stops waiting after a timeout |
| An old disk | Copies everything first, as before | A gap after its own records: it would prune its payloads before it knows that its chain is no fork |
| A short chain | Copies everything first, as before | An incomplete state that saves one batch |

## Measurements

`benchmarks/long_chain.py --steps 200000`, old and new alternately, on 32 cores with a load average of 31 to 40.

| | Before | After |
|---|---|---|
| Empty helper until the third commit, s | 15.6, 15.4, 14.9 | 0.96, 1.04, 1.01 |
| Until it has every record, s | The same | 18.1, 21.0, 17.6 |
| Mean commit gap during the copy, ms | | 24, 39, 23 |
| Longest commit gap during the copy, ms | | 76, 155, 66 |
| Restart of the helper with its disk, s | 0.78, 0.77, 0.91 | 0.85, 0.90, 0.91 |

## Wrong guesses

- The first rule for a short chain counted only the records' bytes. 1,500 steps with 1,500 validations stayed below it,
  and two ledgers took 8.8 s and 3,029 fsyncs to synchronize, with 1 ms added to each fsync. The rule now counts validations too,
  which gives 0.2 s and 31 fsyncs (one run each).
- This does not fix the recovery on loaded machines, where the simulation takes 2.31 s. Its chain has 15 steps. The records
  take 0.25 s, the payloads since the checkpoint 0.38 s, and the first step 1.06 s.

## On real processes

`tests/cluster/storage/test_backfill_kills.py` empties either server after 450 steps, and kills it or its peer before and after the
backfill's messages and its transaction: 20 kills in four cases. It then empties the other server, so that only the copy
remains. Every case ends with the reference's result, equal chains and a clean audit. The first run reported votes before an
fsync. That was a gap in the test's hooks, which did not observe the transaction that stores the excerpt.
