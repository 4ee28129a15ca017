# Keeping every verdict of a verification

A bank's result was one file that the start of any verification overwrote or deleted. That erased a `failed`, and a `passed` that could not be repeated once
the month's files were gone.

| Option | Result |
|---|---|
| Put the whole history into the evidence, and let `audit` order it | A result has no time, and its signature covers every field, so one cannot be added. Every reader of `verification.json` would need the same rules |
| Store `incomplete` only after the bank has fetched the chain | A server could hide a stalled verification by withholding the chain |
| Keep `verification.json` as the result that stands, decided by the one function that writes it | Chosen. The formats of the result and the evidence are unchanged |

`verdicts/` has a numbered copy of each `passed` and `failed`. It is the record of replaced verdicts, and stands in for a damaged `verification.json`,
which used to read as no result.

A repetition is requested by a file that the next verdict removes. An option would have been simpler, but a supervisor restarts a node with the same
arguments, so a bank would replay again after it had passed.

`failed` was also signed for faults of the bank's own inputs. A damaged result file and changed module code are now refused before any result is stored.
An altered sum stays `failed`, although it says nothing about the model: as `incomplete`, further training would erase the evidence against that server.
