# Transient failures

## Problem

Every `DuotrainError` gave exit status 2, after which the systemd units do not restart a node. That included a busy port, a
failed lookup of the node's own name, a full disk at start-up and a killed reader process. The orchestrator also counted all
aborts toward its limit of 12, and tested only whether the last one was an internal error. So one `MemoryError` after 12
disconnections halted every party.

## Options

| Option | Result |
|---|---|
| Retry each operation inside the node | Needs a loop at every site, and a mistyped `--bind` would hang without an error. Not built |
| Exit status 1 | Already means "report this as a bug" |
| A transient subclass of each error class | The same `StorageError` is transient with `EMFILE` and final with `EACCES`, so every `raise` would need the test |
| **Status 75, chosen from the `__cause__` chain** | One function covers every site that uses `raise ... from`. Installed units restart on 75 without a change |

An error that crosses a process boundary loses its cause, so the reader process and the executors send a flag.

`EIO` stays final: after a failed fsync, a restarted node could read pages that never reached the disk. A name that does not
exist counts as transient, because service discovery often registers a name after its process starts. Commands other than
the nodes keep status 2, which scripts test for.

Attempts that lack memory have their own limit of 120. With no limit, `local` would never end on a machine that is too
small. At the limit only the orchestrator exits, with status 75.
