# Contradictions in the manual of 0.3.0

An independent list of the promises of 0c1e8b0 found 18 contradictions. Each was compared with the code after the fixes for 0.4.0. No promise was weakened, and no product code changed.

## The manual promised less than the requirements

| Requirement | What 0.3.0 did | Resolution |
|---|---|---|
| 1. Banks hold the bottom layers without pooling rows | Such a job shows other banks' fraud rows, and needs consent | Stands. Every bank needs the summed gradient to keep central training's weights. P6 and the README's limits say so |
| 2. A tolerance after any step N | One per update, and for accumulated steps only for the benchmark job at stated step counts | Stands. [One rounding can switch a ReLU](whole-run-distance.md). P2 and the README give that reason, and no longer say "a whole run" |
| 3. A server sees only random numbers | A narrow sum's overflow showed a fraud row. A deviating server can do more | The overflow is [fixed](bugs/overflow-reveals-fraud-row.md). [Deviation](bugs/server-corrupts-model.md) is open, and P3 has it as a limit |
| 4. One slow bank does not freeze training | It does by default, sparse embeddings forbid `defer`, and link faults cost 3 to 17 s | The default stands: a replica needs a second node, and `defer` changes the batches and discloses more. P5 and the README say so. A spare takes over a [silent link](bugs/silent-link-despite-a-replica.md) in 1.5 s, and a [falling link](link-fall.md) costs 2.6 to 5.5 s |
| 5. 150 steps per minute over 60 million rows | Three link profiles and Adam on one machine per server missed it. The rates came from at most 2 million rows | The [whole job](where-the-time-goes.md) has since run at 302. The [misses](rates-of-0.3.0.md) were not measured again, and the README lists them. Two of those profiles have a roofline under 150 |
| 6. Without a silo, the step waits or is refused | Under `defer`, it commits with other banks' rows | The default meets the requirement. `defer` is the opt-in remedy for 4: the attempt with that bank is refused, and no batch is partial. P5 and the README say so |
| 7. Resume from the last step that both servers hold | A record that only the orchestrator had is kept | The helper copies it first, and only then is it saved or reported, so both hold the step that training resumes from. A [prepare message](commit-protocol.md) would delay every step. P1 and the storage page say so |

## Two pages disagreed

| Subject | Disagreement | Resolution |
|---|---|---|
| 8. Guesses | A server tests them at the risk of ending the run, or through narrow sums without it. The known issues had neither | Narrow sums are gone. The remaining guesses are in the row on unauthenticated shares, and have no test of their own |
| 9. Durability | One surviving state directory suffices, except during a backfill | The backfill is [gone](bugs/backfill-loses-confirmed-steps.md). The runbook says when an emptied server counts again |
| 10. Takeover | "Within" 1.2 s plus two steps, against a timeout of up to 1.5 s and a gap of 2.83 s | The timeout is 0.8 to 1.5 s. The page gives the parts of the gap, including the banks' [five round trips](takeover-time.md), and the 2.83 s |
| 11. Recovery | The checker fails above 2 s, but restarts took 2.2, 4.8 and 57 s | The target and the check stay. All three are known issues, and are listed beside the target, with the 7 to 9 s of a long chain's copy |
| 12. Memory | It levels off, or rises without a known end | The rise is [fixed](bugs/coordinator-keeps-freed-memory.md). The storage page still had the figures from before the fix |
| 13. Status | It never holds a loss, but `status --json` has the final `loss` | The command reads it from a finished bank's `result.json`. That is a third stated exception |
| 14. Consent | The table omitted a `validation_fraction` beyond three decimals | It has that row, as do P6 and the command reference |
| 15. The silo's unit | It advised the stronger option for `validation.interval`, and omitted small private jobs | It lists both options as `protocol/release_policy.py` requires them |
| 16. Streaming | A pause under 3 s needs no remedy, but the buffer can be empty or absent | Both pages state the condition |
| 17. Modules | Bit-exact on the same files and platform, or only with the same PyTorch version too | Every page has all three conditions |
| 18. Warnings | The list of `warning` events omitted the overflow | That warning is gone. The list lacked four others: another run table, different records, a reset momentum and a verifying server's unreadable chain |

## Found on the way

- The README had a silent link under `defer` as a known issue, but its row had left with the fix for replicas. It has a row and an expected failure again: the policy's
  simulation gives gaps of 2.7 and 2.9 s. A first version of that test used the whole simulation, and passed at all 12 times of the cut, although the same cut took 2.8 s with other random delays.
- The monitoring page said that "the last five kinds" of event go to standard error. They included `certificate_reload`, which does not, and omitted `waiting`.
- The storage page gave a new run's `setup_version` as 6, and the architecture page let loss gradients bypass an upload cap.
