# A step's weights are decided once

## Problem

Three rules took "the same step" for "the same model". With `release_best`, a step has two possible models, depending on whether its own
validation precedes the export. An absent bank or a range error omits that validation. So an added validation replaced a deployed model, and a
rewind gave a private job's banks two models that were two steps apart. The opposite mistake refused a retraining that gives the same model,
because its setup record was new.

## Options

| Option | Result |
|---|---|
| The last validation never competes | The model is a function of the step, but a job whose loss still falls never releases its last weights |
| Only a scheduled validation competes, and the export requires it | A bank that fails in that validation blocks the release for ever, and it is a likely moment to fail |
| The `[run]` table stores the best step | The servers would learn it |
| **The order of the records decides, and the banks remember the order** | Chosen. The servers know the order anyway |

## Decision

- The first export of a step fixes the choice in every job (`pins_best_weights`). A stored run's log can hold two different exports of one step,
  and every silo compares an export with its own state, so stored runs keep their rule.
- `ModelExport.is_validated` is durable before the model file is written. After a rewind, the servers and that bank accept only the same order.
  If the first release had no validation, the orchestrator omits it again. A release that 0.3.0 stored has no order, so it is repeated only on
  the same parent record.
- `ModelExport.inputs_hash` covers the setup version and the roster. The roster's digests are bound to the setup's attempt ID, so the servers
  bind the banks' current digests to the remembered ID, and compare. A bank cannot repeat that check, because it must not see digests that
  repeat between runs. It accepts a new setup record only if its own table states the lost release.
- The table has neither value. So these repetitions need a connected replica that remembers the release.

## What remains

Under `defer`, the lost plans are gone, and retraining gives another model. It needs every bank's consent, also if only the validation was lost.
