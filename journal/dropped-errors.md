# Exceptions that nobody receives

## The problem

`test_exception_text_never_reaches_a_server` raises at the 3rd and 12th send of each node. In one full
test run that hit the coordinator's early send of its half of the sum, and a silo halted with
`released record N without its payload`. The link had marked the half as sent before sending it, so the
feed skipped it (fixed in 60cfb46). The exception itself left no trace, which hid the cause.

A second bug was found by reading (fixed in 88a53a4, in `nodes/coordinator.py`). If the helper's connection
closed right after its greeting, the orchestrator fell into the helper's loop and waited for an incoming
connection, which it never gets.

## Where exceptions were lost

Wrong guess: asyncio reports every task error that is never retrieved. `Task.cancel` clears that report,
also on a task that has already failed.

| Source | Before | Now |
|---|---|---|
| An attempt's early send, sums and main task, when it is closed | Retrieved and dropped | Logged by `discard_futures` |
| A second error in `run_all` or `run_first`, or one beside the first result | The same | The same |
| The opening of a dropped successor attempt | Cancelled after it failed | The same |
| A second failed proposal at the helper | Retrieved and dropped | The same |
| A task of a worker, silo or lane | Sent as a `Failure`, which the orchestrator ignores for a closed or dropped attempt | Also logged where it occurs |
| A listener's connection task | Reported only at garbage collection | Reported when it ends |
| A callback in a silo's child process, and any thread | **Printed with its message** by the default handlers | Logged without it |

The line has the type and the stack frames only. A second `DuotrainError` is not logged: several tasks
routinely end with the same closed session or range check. A store call whose caller was cancelled also
stays silent. It leaves the store consistent, and a lasting disk error recurs in the retry.

Making the early send's failure abort the attempt was rejected: the feed sends the half after the commit
in any case.

## Tests

They are in `tests/unit/runtime/`, and start no process. Each change below was applied alone.

| Change | Failing tests |
|---|---|
| Revert 60cfb46 | The silo gets the committed half once, when the early send raises |
| Revert 88a53a4 | The orchestrator reconnects after a connection that is already closed |
| The silo accepts a half with any attempt ID | Two cases, whose last half belongs to an aborted attempt |
| Remove the logging | Nine cases, at least one for each row above |

## A corrupt key in a log

One run of `test_party_recovers_from_old_empty_and_corrupt_disks` flipped a bit that turned `"event"` into
`"uvent"`. The line was still JSON, and the test's reader raised `KeyError`. `report` and `status --timing`
index their entries in the same way. All of them now skip a line that lacks a required key or is not UTF-8.
