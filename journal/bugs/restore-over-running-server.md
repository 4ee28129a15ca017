# A running server whose database was overwritten kept confirming steps

**Found by.** The independent `operator` test.

**Symptom.** The runbook's `cp -a BACKUP/. state/south` ran while the helper did. The helper confirmed 300 more steps, although its database was malformed.
After the orchestrator then lost its disk, neither server had the records between the backup and the copy.

**Cause.** The check after each transaction compared only inodes, and `cp` overwrites in place. SQLite then merged its newest pages into the old file.

**Fix.** Before each transaction, the size and mtime of the database and its log must be those that the previous one left. A write during a transaction cannot be told from
SQLite's own checkpoint in that way, so whenever the database file changes in one, a read-only connection reads the last 96 records, more than a checkpoint rewrites.
Either failure counts as damage: the server confirms nothing until it has rewritten the database from its own and the other server's records, which the head in memory authenticates.
A server that stops before then closes its read-only connection last, so that SQLite does not merge the log into the backup. Standbys use the same class.

| Option | Why not |
|---|---|
| Exit with 75, as for a removed file | It forgets the head, and so the only proof of what this server confirmed |
| Move the file to `damaged/` | One changed byte at each server would discard both chains |
| Compare the ctime | SQLite's readers change it if they run as root |
| A read-only file mode | It does not stop root, nor `cp -f` |

The first version took the record count for the reread from the file. An overwritten root page made the table look short and intact.

**Cost.** Two more `stat` calls per transaction, and 96 record reads about every 30 records.

**Test.** `test_an_overwritten_database_confirms_no_record_until_it_is_repaired` in `tests/unit/commit/test_storage_faults.py`.
