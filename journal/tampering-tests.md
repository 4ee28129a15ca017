# Checking that a failed range check cannot be hidden

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## The problem

640c090 moved the opening of the range checks to a bank and made a failure final ([range-check-results.md](range-check-results.md)).
It had no tests of that. The tampering tests altered only the orchestrator's control messages, under `wait`. This entry records a
review by a model that did not write the change, and the tests that came from it.

## Signals that a server receives

The question for each: can one server make it depend on a secret, and then repeat that without a failure being stored?

| Signal | Result |
|---|---|
| `ChecksPassed`, `FailedCheck`, or neither | Yes: faults 1 and 2 |
| A chunk's next `Material` or `Contribution`, or its absence | Yes: fault 3 |
| A bank's report of its own check | It could miss the honest server: faults 4 and 5 |
| `Done.state_digest` | Yes, once per validation or export: fault 6 |
| `Failure` with an exception's type and lines | No, for the built-in layers and losses. A property test feeds them random reveals and early sums of 0 to 63 bits. A user's PyTorch module can raise by value, which the threat model states |
| `Applied.has_stopped`, and a bank's exit on false statistics or a false checkpoint | They follow committed records, so they occur once and end the run |
| `PayloadRequest`, `Receipt`, `LinkReport`, `Applied.index` | They depend on arrival times and sizes alone |
| A bank's computing time | Not measured. The code is not constant-time |

Passing checks remain a signal, and only authenticated shares would remove it. The threat model describes what it allows.

## Faults found

Reading found 1 to 6, and 8abe5cd fixed them. Each has a test that fails without its fix.

1. **Withheld results accumulated.** An opener kept 256 unmatched shares, and reported every failure with a lower index than the
   stored one. A server could withhold its share in one probing attempt per step, and open them all at the end, newest first. In the
   test, 40 of 40 opened. An opener now keeps one share per record, within 8 records.
2. **Shares outlived the session**, so a result could open while the honest server was away or had exited.
3. **An executor's `RangeError` could be lost.** It took several event loop iterations to leave `run_all`. A `Close` in that time
   cancelled it, and `discard_futures` logs no expected error. The chunk now reports before it raises. Of delays of 1, 2 and 3
   iterations, exactly one lost the error.
4. **Only `Finish` with a reason delayed a bank's exit.** An invalid `CheckShare` or `ReleasedPart`, or a plain `Finish` after an earlier
   export, stopped it at once.
5. **A failure between a session's two connections** was in neither the hello nor the broadcast of the second.
6. **A delayed validation erased the early sum's comparison.** A bank without rows in a step can run ahead of the validation before
   that step. Applying the validation then forgot the prepared step, and `Done` covered false weights.

The generated cases found the rest. None depends on a secret.

| Deviation | Effect before the fix |
|---|---|
| A `MaskedShare` of one word | NumPy broadcast it, and the step committed |
| Any other wrong size between workers | An internal error in the log |
| The helper's `RunEnded` with a false hash | The orchestrator waited without limit. With an earlier export's hash, nothing checked the step |
| A repeated `Accept`, a row count of 2^63 under `defer`, or an error in a share of the setup sums | Exit status 1, which a supervisor restarts |
| A `PeerHello` of a coordinator that does not exist | The helper waited without a message |
| A task that fails while another awaits the weights | An `InvalidStateError` in the log |
| None: an honest run with standbys | The helper's standby never exited if it lacked the export when the orchestrator left. Fixed in 90e80f2 |

Streamed jobs have up to 256 open attempts, which looked like 256 guesses for one failure. Workers run only 3 steps at a time, so
the honest server's shares end 2 steps after the failed one. Without that limit they went 12 and 13 steps further. A test now holds it.

## Mutants

Each guard was removed from a copy of the source, once. They are not kept as tests, because they match source text that changes often.

| Guard removed | Tests that failed |
|---|---|
| The helper accepts no rows after a failure | `test_server_cannot_retry_a_failed_check`, `test_no_substitute_continues_...`: 6 of 6 |
| The orchestrator stores a failure | `test_server_cannot_retry_a_failed_check`: 2 of 2 |
| A result's share goes only to banks; a bank tells both servers | `test_server_cannot_read_or_override_a_result`: 4 of 4; 1 of 1 |
| `Done` waits for the parent; fault 6 | `test_no_digest_covers_a_false_early_sum`; `test_delayed_validation_...` |
| A part's sender, at a coordinator; at a bank | `test_part_from_the_wrong_server_is_refused`: 4 of 4 each |
| Consent to logits, to gradients, to plaintext | `tests/unit/cli/test_gradient_sharing.py`: 2 of 2 each |
| Faults 1, 2, 3 and 5 | `test_withheld_results_...`, `test_result_of_an_earlier_session_...`, `test_close_does_not_...`, `test_failure_between_two_...` |
| The delayed exit; fault 4 alone | `test_bank_stops_only_after_the_honest_server_knows`: 6 of 6; 4 of 6 |
| Reading the file; the failure in a hello; at a session's start | `test_failure_survives_...`; `test_run_resumes_only_after_...`, twice |
| The orchestrator opens no rows after a failure | `test_failed_step_beside_a_checkpoint_is_not_retried`: 4 of 4 |
| An export after a failure; further openers; the count of dropped attempts | `test_last_committed_model_...`; the opener tests; `test_helper_and_banks_count_...` |
| `-P`, at each of four child processes | `test_working_directory.py` |
| The bounds of `word_counts` and of seeds | `test_decoder_refuses_a_field_out_of_bounds` |

Removing rows from a sum has no guard but the consent to gradient sharing.

The two digest mutants survived the first version of their tests. The bank took the false early sum as the record's payload and halted
on its hash, with or without the guard. A real server would first displace that sum with sums of unknown attempts, and the test now does.

## Wrong guesses in the tests

- A false `ReleaseSeed` or `lacks_own_term` seemed unable to change the model, since the bank halts at the record. But that bank may
  deal the clip factor, so the step commits with a wrong factor first. These count as share errors.
- Random reveals seemed certain to fail a bank's check. Once they passed, with 9 rows. The likely cause is that every saturated logit
  agreed with its label, which has probability 2^-9. That job now gives the bank about 32 rows.
- A first full run had a 40 s timeout and a low priority, on a machine at load 100. 17 cases timed out. The six that were inspected were
  still making progress, and all 17 passed with the default timeout.

## Cost

The full product has 3,232 tests and took 17 minutes on 8 shared cores at 9dabaaf. One failed: the setup sums above. The default run is a
sample by a hash of the seed and the case's name, with at least one case per message and link, so a new case displaces at most one other.

| Suite, with 10 pytest workers | Tests | CPU seconds | Earlier suite (90b07db, 474 tests), in turn |
|---|---|---|---|
| 10% of the route cases | 389 | 1,054 | 686 |
| The same, with honest runs shared between pytest workers | 389 | 830 | 574 |
| 5% of the route cases (9dabaaf) | 278 | 518, 602, 654 | 589, 625, 640 |

The earlier suite ran each of the orchestrator's control cases every time. Most now run only with another seed or with `TAMPERING_CASES=all`.

## What the port changed

The fixes and their tests [reached 0.2.0](bugs/range-check-oracle.md). The default run there and in 0.3.0 has all of the orchestrator's control messages under `wait`, and samples
the other cases. 0.3.0 adds a [verification run](verification-run.md) after each deviation that changes the model.

The limit of 3 running steps came with [streaming](streaming.md), and its test is in the simulation. No tampering test has a standby or a continued run.
