# A server could change a continued run's model, and every verification passed

**Status.** Fixed.

**Found by.** The independent review of the [verification run](../verification-run.md).

**Symptom.** In two ways, with real processes:

1. The helper added an error to its share of the exported momentum. That run's model was right and passed. The error is any update of the
   server weights that the helper chooses, and a continued run takes the file as its input.
2. The helper opened the state with a false seed in the continued run and in its verification. The guess had been that the range checks stop
   such random words. But a lower `max_grad_norm` clamps the state first. The model had another digest than the reference's, and both banks passed.

**Cause.** Nothing compared the continuation file with the replay, and nothing bound a server to its seed.

**Fix.** An export's `Release` has the fingerprint of the server's seed, and the file's seal stores it. In a verification, the servers send the seeds
of the initial and the final state. A bank checks the fingerprints before its first term, and at the end compares the whole file with the replay's.
The final seal comes from the chain, so a bank without the file asks for the same seed as the others.

| Other option | Why not |
|---|---|
| Only the fingerprints | They miss the first way |
| Only the comparison | It misses the second |
| A range check of the opened state | A chosen error is within the range |
| Never pass a continued run | Honest runs must pass |

**Cost.** 16 bytes per export and bank. The banks learn nothing more, because the replay computes both states. A server that has lost the run's
storage key now fails the verification, until the banks move the file away, which it could not open either.

**Test.** `tests/cluster/verification/test_sealed_states.py`. Both tests ended with `passed` before.
