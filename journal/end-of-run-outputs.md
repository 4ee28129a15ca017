# Deriving a bank's outputs at the end of a run

Five bugs lost a bank's final metrics or left wrong ones, each with status 0. The scoring ran only inside a session, after Finish, and read the data
file again by its path. Its result was identified by the model's digest alone.

## Reading the incumbent's scores

| Option | Result |
|---|---|
| Check the table's digest at the end, and warn | The metrics are lost whenever an export replaces the file, and the slow pass stays at the end |
| Add the column to the scan | One pass. But the column would take part in finding the decimal mark, the header and the quoting, so a local key could change the digest that the run pins, and a bad cell would stop the run |
| A pass of its own after the scan, under the scan's file signature | Chosen. A fault of the column is a warning before training, and a changed file is refused like one that changes during the scan |

The values go to a cache file, which the silo maps at once. A later export, or another run that shares the cache, cannot change them.

A child process reads the column, to keep PyArrow out of the silo. On a heavily loaded machine, that took a small `local` run from 6.8 to 7.6 s up to 8.4 to 9.8 s,
so the launcher fills this cache for small files, as it does their scans. With 2 million Parquet rows, 0.3.0 took 10.1 to 15.3 s and the new code 11.9 to 15.6 s.

## One exit

A silo had two successful exits: Finish, and the timeout of a finished silo without servers. Both now lead through `store_final_metrics`. It takes the
statistics from the model file and the holdout from the scan, so it needs no session. It compares the model's digest and an input digest with the stored
entry, and scores only if they differ.

Scoring at the start of a finished silo as well was rejected: it would run beside a rewind's replay, and gain at most `--linger` seconds.

`local` used to collect the result once the orchestrator had exited, because [a silo that missed Finish might never exit](bugs/final-metrics-cut-short.md).
It now waits for one replica of each bank, as it already did for a run without new steps. Its supervisor starts the finished servers again for such a silo.
