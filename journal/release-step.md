# Releases without consent files

## Problem

A private job promises one trained model. 0.2.0 enforced that with the servers' memory: `rewound-releases.v1` held each release that a silo had
presented and the chain lacked, the consents to a second model and its recipients. A second structure held the consents of finished banks, and every
delivery of a record consulted both. Four open bugs came from that memory: a restore reset it (twice), a kill on a full disk lost it, and a paused helper missed
a withdrawal. Separately, both servers could release the model of step 1, which is a gradient.

## Options

| Option | Why not |
|---|---|
| Copy the memory between the servers, or into the chain | The cases begin with both servers losing their state |
| Keep the check at delivery | It needs the consent of banks that have exited, and so the memory. The other banks have that model anyway |
| **Chosen:** decide from the `[run]` table, the chain and the connected silos' hellos, before an attempt is accepted | A bank with a model can get a second one that committed in its absence, after every party approves that rewind |

With a table that lacks `release_step`, `--steps` could have kept its meaning. But `duotrain rewind` writes exactly such a table, and a restore of every state
directory would then allow any step again. So the default is `training.steps`. A bank accepts another step only if it consents or remembers a release of that step.

After a rewind, only an early release waits for every bank. A bank with an earlier model refuses the later steps, so the last step needs no wait.
0.2.0 let the operators end the wait by deleting two files. That remedy is gone, because it overrode an absent bank.

## The minimums

[release-minimums.md](release-minimums.md) has the measurements. Stored runs are not exempt: an exemption by setup version would keep the leak for them. A small stored run
resumes once every bank passes `--allow-gradient-sharing`.

A small job could count as consented to, because every bank passed the option at its setup. But a bank withdraws by restarting without the option, and then
refuses the job and is absent. So an absent bank never counts, even in `local`.

## The omitted validation

The [earlier attempt](bugs/ended-run-lacks-omitted-validation.md) discarded the stored end at both coordinators, so a late silo waited for workers that nobody started.
Such an end is now not final, so only the orchestrator stores it and no agreement is needed. After a restart, it suspends that end, and restores it
once a silo or a worker has been missing for `--absence-timeout`. The cost is that timeout before a late silo exits, and that a restarted helper or worker waits
for the orchestrator, as after an early end. The validation needs no consent, because it has the released weights and the pinned rows.

## Wrong guesses

- A refused `--steps` first halted every node. The checker's `early_end` fault gives only the orchestrator that option, which showed that one operator's typo would
  stop all banks. Now only the orchestrator exits.
- A test expected a silo to prevent the export of step 1 against both servers. It refused, and the retry used another bank as the dealer. A silo
  can withhold only its rows. An export needs one coordinator that follows the protocol to refuse it.

## What remains

If no connected replica remembers a lost release, the table fixes only the step. A release by `--steps` alone, other plans under `defer`, or other data
can then give a second model. That is the same disclosure as a second run.

## Tests

`tests/cluster/test_{release_approval,rewound_releases,second_release,omitted_validation}.py`. Most lower the minimums in the node processes to stay quick.
Two tests in the first file and `tests/unit/cli/test_gradient_sharing.py` use the real ones.
