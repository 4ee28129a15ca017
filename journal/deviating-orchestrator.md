# Testing an orchestrator that deviates

## Problem

P7 rested on checks that were each tested against the fault that prompted them. Nothing showed that
every field of every control message is either checked or harmless.

## Design

The cases derive from the message classes with `msgspec.inspect`, so a new field gets mutations by
its type, and an unknown type fails the collection. An honest run fails the test if the orchestrator
sends a class that has no cases. Most deviations halt the run, so cases cannot share a cluster. Six
processes per case come from a fork server and reuse the row caches: 404 tests took 82 s on three
pytest workers of a loaded machine, and 414 CPU s. They took 649 CPU s until the fork server also
loaded what Typer imports on first use.

A wrong attempt ID on an opening is the same as withholding it, which no party can tell from a delay.
Restarting the orchestrator after a quiet period would hide every other silent wait, so such fields
are listed, the original message follows the altered one, and any other wait fails by timeout.

Two planted cases remove the plan from the attempt ID and the plan checks, which is how the first
release behaved. They show that the oracles see differing content and a wrong step.

## Findings

No case leaked or committed a wrong step. Ten failed otherwise:

| Deviation | Result | Now |
|---|---|---|
| `ChainCommit` for another attempt (2 cases) | The helper waited forever | It halts |
| Two announcements in reverse order | Each waited for the other at the silo | It halts |
| A huge `prune_index` in the chain summary | An internal error. Any index was accepted, so the helper could be made to delete payloads that no checkpoint replaces | It must name a checkpoint |
| An opening of another size, a short mask seed | Internal errors | A named error, a refused frame |
| Control characters in `ChainFailure.reason` | A forged log line | A refused frame |
| An unknown name in `Waiting` (2 cases) | Shown in the status | The sender is shown |
| A refused last `Finish` | The helper lingered for longer than the trial's timeout | No fault |

A false `silo_key` is caught only by a range check or by the orchestrator's own comparison of the
silos' digests. It equals an error in a share, which the threat model lists.

## A `Close` for a running attempt

The injected `Close` usually reached a silo that had run ahead and finished. Under load it came earlier once, and the run waited
forever for an honest bank. A silo now answers the `Close` of an open attempt with a `Failure`. An orchestrator that has dropped
the attempt ignores it, and any other retries. A planted bug sends the `Close` directly after the announcement.
