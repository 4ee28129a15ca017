# A run's ID and its rewinds are configuration

## Problem

Release 0.2.0 stored a rewind's approval in each state directory. A restore resets, replays or removes such files, so each fix
added another: [copies](bugs/rewind-approval-lost-with-disk.md) with tags, a [history](bugs/stale-rewind-approval.md), and
[a comparison of clocks](bugs/clock-skew-halts-rewind.md). Four bugs stayed open: an approval could cover a second loss, a torn
write voided one, an earlier run's replica halted a new run, and so did its release. In each, two histories left the same files.

## Decision

The consortium file has a `[run]` table, which peers compare at the handshake. A silo stores the table's `rewind_count` with
its head. The servers accept a head that their chain lacks only if its count is lower than the table's, and they halt if
the chain lacks `rewind_hash`. That replaced three modules of 279 lines, three file formats and every comparison of clocks in a rewind.

| Question | Chosen | Rejected |
|---|---|---|
| Which count does a head store? | The table's, when the silo accepts the record | The record's: after replaying the surviving records, the silo would still count as rewinding |
| How do parties reach one count? | The halt message has `--count`. Without it, repeating a hash changes nothing | Always adding 1: a party that runs the command once per node gets another table. Deciding from the state directory: a restored server cannot see a second loss |
| Which hash does a halt name? | The head at the session's first synchronization, which both servers have confirmed to each other | Each server's current head. They differ while an acknowledgement is in flight, which `test_servers_name_the_same_record_during_a_commit` reproduces |
| Does `consortium` draw an ID? | No: `--run-id` sets one | A random default. Parties that assemble their own files, with their own addresses, would refuse each other, and a reused file repeats its ID anyway |
| How do files name their run? | One hash: of the ID, or else of the setup record. After a rewind without an ID it is unknown, and matches any run | The setup hash alone: an all-zero rewind would clear a failed check and a release |
| How does a worker forget the old end? | The key of `finished.v1` covers the ID and the count | Deleting the file, which needs the command in every worker's directory |
| When does `local` draw a new ID? | If no state directory has a record, or the run finished and only spare replicas have | Whenever the servers and first replicas are empty. That is the silent rollback for which [an earlier attempt](bugs/earlier-replica-before-setup.md) was reverted |

## Costs and limits

- A bank that has not approved is refused and awaited. It used to halt the run again.
- The consortium file must be writable by whoever approves. `rewind` keeps its owner and mode, and drops its comments.
- Without an ID, or with a reused one, an earlier run's replica still looks like a loss, and halts the run. Refusing it by its setup record
  [hid a real loss](bugs/sole-survivor-refused.md).

## Checks

The simulation now installs the table party by party, and can restore both servers twice. In 190 such schedules, 106 halted
for a rewind, 59 then lost records again, and none had a violation. The first seed that detected each mutant:

| Mutant | Seed |
|---|---|
| `ignore_silo_heads` | 0 |
| `let_one_approval_cover_every_loss` | 0 |
| `connect_with_another_run_table` | 3 |
| `ignore_the_rewind_hash` | 13 |

An evidence file's checksum covers its decoded fields, so its head keeps the unused `rewind_hash`, and its format version stays.

## An ID for every new file

This was considered again, to keep an earlier run's replica from halting a new run. The halt needs the same job hash, the same table and a replica that missed its run's end.
The files are then those of one run whose servers lost every step, which must halt. Only a value that the operators change between the runs tells them apart.

| Option | Assessment |
|---|---|
| `consortium` draws an ID for a new file | The next run usually keeps the file, or replaces it in place, which must keep the table for a certificate rotation. So the ID repeats, and a test shows that a reused ID halts too. Parties that assemble their own files would refuse each other |
| Nodes refuse a new run without an ID | Refuses every deployment that follows 0.2.0's guide, and cannot detect a reused ID either |
| **Chosen:** `consortium` asks for an ID, and the halt is a stated limit | It loses no data, and names the replica and the remedy. `local` and agents draw an ID for every run |
