# When the model is released

## The problem

Four faults met in the export record.

- By default, banks could recover each other's fraud rows from the summed gradient (cosine 0.98 in
  `benchmarks/gradient_inference.py`), and the orchestrator alone chose when to release a model.
- After a range error, `--steps N` ran a validation first. It checks the same weights, so it failed
  again. `export_interval` refused N too.
- A release waited for every bank's head, so one bank that left took the model with it.
- A finished silo exited with 0 on any data, because the orchestrator answered it before comparing digests.

The options below were compared by listing failure orders, not by measurement.

## Who enforces consent

| Option | Why not |
|---|---|
| Only the silo | A replay skips exports before the newest checkpoint, and under `defer` steps commit without that silo |
| A job key | It changes the hash, and consent is each bank's own |
| Refuse an unapproved early end with an error | The two operators restart at different times, so the first restart would stop every node |
| **Chosen:** each silo states its consent in its hello. Both coordinators and the silo apply the same rules. The helper waits for its operator | One party that follows the protocol is enough |

An early end was first specified only for jobs without silo weights. The helper's `--steps` now also
overrides `export_interval`, which is what gives such a job an exit after a range error.

## A validation that fails

Skipping every validation after a range error would need a durable marker. Instead the validation at the
stop step is tried, and omitted if it fails. The export has no range check, and its one update is within
the optimizer's bound because the weights before it passed theirs.

An omitted validation could change early stopping if the run resumes, so a resumed run repeats one that
the job schedules.

## An absent bank

| Option | Why not |
|---|---|
| Never wait for heads before an export | A rollback of both servers would go unnoticed even with every bank a second away |
| Require a majority of the banks | One of two banks could still take the model with it |
| Time out at any stop step | A bank that restarts during the last step would cost the final metrics |
| **Chosen:** time out only in a session that begins at an explicit `--steps`, and name the absent banks | If only they remember later steps, the model is correct but not the newest |

## Wrong guess

Refusing rows after an export in the chain looked sufficient. But the orchestrator could abort an approved
export, train on, and later offer a record with the aborted attempt's ID during synchronization. The helper
would have copied it and released its seed. Attempt IDs now end with a tag of the record's index, kind and
step. The tag needs no key, since the seeds derive from the whole ID.
