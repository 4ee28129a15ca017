# Fixtures of the release

## Problem

Every test wrote its state with the code that read it, so a change to a format, the job hash or the arithmetic that was
applied on both sides passed.

## Decision

`tests/compatibility/2c5c32f/` holds four run directories, 16 job hashes and 12 reference results that the release wrote,
about 400 KB. Building the release in CI instead would need the Git history and a second native build. The data files are
stored too, because NumPy does not promise stable random streams.

The tests rotate each stored identity before they resume a run. A certificate that is valid for 100 years would still fail
on a machine whose clock is before the day of its creation.

A resumed `defer` run may defer again under load, which changes its digest. The test then requires only the digest of the
replay. The release's own finished log is stored as well, and its replay is pinned without condition.

## What failed

- Pausing a bank before it connected deferred nothing: the orchestrator first waits to see every bank.
- Excluding `*.log` to drop absolute paths also dropped the fingerprint logs, and the audit still passed. The test now
  checks the fingerprint count.

## What the port changed

The unreleased commit 05ad4cc added seven run directories of 6bd944d with their evidence files and profiles, and a row cache, for about 1 MB in all. One of those runs had
`model.silo = []` and was stopped by SIGTERM before any release, and one was a warm start from a 2c5c32f model. `tests/cluster/compatibility/` now has one directory each for
2c5c32f, 6bd944d and d26514a. It has none for 05ad4cc, whose runs are not supported.
