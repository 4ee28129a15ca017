# Starting 1,000 silo processes

## Problem

The `many-silos` profile starts 1,000 Python processes on one machine, each limited to 60 MB PSS.
Anything that one process does at start-up is paid 1,000 times.

## Measurements

125 silos of the `many-silos` job on 4 pinned cores, the same ratio as 1,000 on 32. Other work kept
the machine's load average between 25 and 130, so wall times are noisy and processor time is the
better figure. It is summed over all nodes and their children at the first commit. 1,000 silos were
not started for this entry.

| Variant | Nodes' processor time | Launcher's | Wall time to first commit |
|---|---|---|---|
| Each silo scans its file in a PyArrow child process | 169 s, 119 s | 3.3 s, 2.2 s | 52 s, 32 s |
| The launcher scans files up to 2 MiB first | 108 s, 81 s | 5.8 s, 3.7 s | 32 s, 23 s |
| The same, with bytecode compiled ahead (one run) | 69 s | 3.7 s | 30 s |

The first two variants alternated, twice each. Scanning in the launcher saves a third, and also
reports a bad small file before any node starts. Large files stay with their silos, which read them
in parallel. The third row matters only for an editable install under `PYTHONDONTWRITEBYTECODE`.

The median silo had 37 MB PSS and the largest 55 MB. The launcher, polling 25 times a second, used
3% to 5% of a core.

## Other changes

- **Only the invoked command's module is imported.** A silo then loads neither Rich, PyArrow, ONNX,
  psutil nor prometheus-client, and a test keeps it so. Its imports took 0.28 s, of which Typer was
  0.04 s: too little to justify a second argument parser for nodes.
- **`OPENBLAS_NUM_THREADS=1` for every command.** The first version set it only for nodes, on the
  guess that threads are harmless in a short command. But `status` used 2.7 s of processor time for
  0.4 s of wall time, because OpenBLAS starts a spinning thread per core when NumPy loads. In three
  alternating pairs under load: 1.4 to 1.6 s with 32 threads, 0.3 to 0.5 s with one. A script that
  polls `status` would have taken that time from the run that it watches.

A fork server would share the imports, but `local` would no longer run the commands that a real
deployment runs. It was not built.
