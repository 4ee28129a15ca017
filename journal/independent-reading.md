# Independent reading of the paths that are new since 6bd944d

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## Problem

No one but their authors had read the loss on shares, streaming, sparse keys, compiled circuits, sealed state, standbys, the link
scheduler or `net/_records.c`. A model that wrote none of them followed each word that a server or a bank receives at 6fa47b9, and then the
commits up to ae64151. It asked three things: does the word have a fresh pad, can material be used twice, and can one server make a signal depend
on a secret and then repeat that? It found no leak to a server, no reused randomness and no wrong result with honest parties.

## Faults

| Fault | Found by | Fix |
|---|---|---|
| A continued run showed a departed bank's last gradients to the others | A caveat in the threat model | 57fbe48 |
| A PyTorch module's exception was retried, so a server could test its inputs again and again | A caveat in the threat model | d77aa6a. It is a failed range check, and so is an output that lacks rows |
| Mailboxes, the coordinators' inbox, the commit session's events and the list of known replicas had no limit | A caveat in the threat model | d77aa6a, be98517 |
| A bank of a private job accepted a worker's `ReleaseSeed`, and then ran ahead on a sum that does not exist, into an `IndexError` | 4 of the 1,598 tampering cases on a private job. The others passed | be98517. Such a bank refuses every sum and seed |
| False `mse` sums made a bank divide by zero | 9 of 1,500 random summaries | be98517 |

### The departed bank

With momentum, one continued step moves the weights by `lr * (momentum * velocity + gradient)`. The remaining banks know both models and their own
gradient, so they have the velocity, which is about ten steps' summed gradient. A bank that stays can refuse such a job, and one that has left cannot.

| Option | Assessment |
|---|---|
| A minimum number of steps | `lr` may change, and at a tiny rate any number of steps acts as one |
| Refuse to continue without every bank | Loses the schedule and Adam's second moment too |
| Reset all of the state | Adam's bias correction has ended by then, so its first steps would be several times too large |
| **Reset only the velocity, and only after a job without trained silo weights** | Chosen. Banks that train silo weights have consented to gradient sharing. The effect on accuracy was not measured |

The servers store nothing between runs, and the banks hold the file that lists the earlier banks. So the names enter the velocity's masks,
and a shortened list unseals noise. The second moment still continues. It is a mean of squares over about 1,000 steps at Adam's default betas.

### The limit on unused messages

| Option | Assessment |
|---|---|
| A count per queue | One message may have 1 GiB, and the sender chooses the queues' keys |
| Stop reading from the connection | The message that a task needs can be behind the others, so honest runs would deadlock |
| A fixed size, or one from the job | A worker's honest material reaches many GB with a large batch and wide layers. Too low a limit makes such a job retry forever |
| **Half of the process's memory, over all its queues** | Chosen. It later got a [limit for the machine](bugs/unused-messages-exhaust-a-machine.md) |

With the limit at 20 MB, a worker sent 60 MiB of unused words to its peer, and in another run to a bank. Each refused the connection, and both runs
gave the reference's result. On a loaded core, a `put` and a `get` take 1.8 µs for an array and 3.6 µs for a tuple, against 0.7 before.

## Left as limits

These are from reading, and were not reproduced. The first two are in the threat model.

- **A second export.** The orchestrator can offer, after a reconnection, a record for any attempt that the helper accepted. With two accepted exports of one step,
  and errors in one, the banks get two models. The server learns nothing, and could give a bank more by sending it the masked weights.
- **A forged term** makes the other server's standby active, which lags by up to 0.5 s. The deviating server can then omit the records that it
  withheld from the banks. The replaced coordinator halts when it finds that it has more records.
- **A streaming bank's range error** can precede the failing step by seconds. If an earlier step then aborts, it is not retried, so the run ends
  before the reference's last step.
- **The coarse validation histogram** still gives an AUC of 0.57 to 0.66 for [membership in the validation rows](private-validation.md). Only the report's curve needs it.

## Found sound

- **Loss and metrics on shares.** Every table, one-hot index and coefficient is dealt under a pad, and every opening has a fresh draw. No row falls back to a bank.
- **Streaming.** Seeds come from a root per attempt and process, and a worker takes each from its mailbox once. A replica or a restarted bank that is
  announced the same attempt draws another root. Closing a middle attempt lets two others share a bank's term memory, which corrupts sums that are padded anyway.
- **Sparse keys.** Their count and size follow from the job and a public row count. The control bits are separate from the seeds, and the hash key is fresh.
  A failed cuckoo assignment changes the public seed, which no server can predict. `slow_silos` therefore changes only bytes and chunk sizes.
- **The masked loss gradient and the narrow upload** go to both servers under a term from each server's stream. In a split reveal, each half has the pad of the server that does not combine it.
- **Circuits.** A wire's value can contain masks of its own round, but only those of earlier wires, so the round's words are jointly uniform.
- **Best weights.** The flag is an input of the dealer, sent after the same record whatever its value.
- **`SumLimit` and the rates** depend on sizes and times. Held sums count toward the connection's 1 GiB limit.
- **`_records.c`** parses nothing. Each length is the minimum of a buffer's rest and one record, and each buffer is held while OpenSSL uses it.

## Changes to fault tests since 6bd944d

| Change | Verdict |
|---|---|
| `test_orchestrator.py` was deleted | **Weaker.** A tampering test replaced one of its three cases. The other two are restored |
| The mutant `drop_each_receipt` went with the receipts | **Weaker**, because `SumLimit` had no mutant. Holding sums forever passes unless the job clips, since the log supplies the sum after the commit. That mutant now runs with clipping |
| The required lasting faults shrank to three kinds (3b5fa0b) | **Weaker.** Pauses, one-way cuts and resets are required again, without standbys |
| The mutant of the lost acknowledgement, and the discarded decision, became scripted runs | As strict, and no longer left to chance |
| Unsealing joined `UNMASKING_FUNCTIONS` | Justified: an added category repeats an index, and a fresh mask covers the result before it is opened |
| A lost sibling link must no longer stop commits; `--rejoin-timeout` in the linger test | They follow the membership design. The digest is still compared |
| Partitions: a harmless one is shorter, and two that start apart may cause two retries | They follow the earlier detection, and the limit on the gap is tighter |
| Receipts, the opened verdict and direct reveals lost their kill points and mutants | Those messages are gone. Their replacements have points and pad tests, and no seed is exempt from the key check any more |
| An empty sum need not be applied in the simulation | As strict: the reference's sum must be empty too |
| Schedules with standbys omit three double faults, and the servers' approval of a rewind | Schedules without standbys keep all of them, but are now half of the 1,000 |
| The pad test varies a matrix row by row | Sound: a row is removed only if it enters each remaining word by XOR |
| Tampering runs a sample, and a wrong share may change the model | **Weaker** by default, for time. `TAMPERING_CASES=all` is as strict for control messages |
| Tampering runs wait for every worker at the setup; hooks and mutants follow moved functions | As strict |
| The plaintext search zeroes the reference's uninitialized buffers (9eefc18) | As strict: every written value is still traced. The cause of the one finding that led to it is [inferred](privacy-testing.md), so keep the files of a recurrence |
| A simulated connection counts a bulk message when it leaves | Closer to the real connection |
| The test of a dealer's backlog starts with a full buffer | As strict: its assertions are unchanged, and a short buffer has its own test |

## What the port changed

| Above | In 0.3.0 |
|---|---|
| The departed bank | Adam's second moment leaked too, so [no state continues](continued-runs.md#what-the-port-changed): SGD starts from zero, and Adam and ADOPT are refused |
| A second export | [It repeats the stored model](streaming.md) |
| A forged term | The [standby design was replaced](standby-coordinators.md#what-the-port-changed), and the other server has no vote |
| A streaming bank's range error | The bank reports it once the parent has committed |
| The coarse validation histogram | Unchanged, and in the threat model |
| Sparse keys | Not ported; [sketches](sparse-embeddings.md) replace them |
| The limit on unused messages | [Ported](bugs/digest-oracle-and-forged-parts.md). One message may now have 3 GiB |

The table of changed fault tests describes 05ad4cc's suite. This reading was not repeated on the ported code.
