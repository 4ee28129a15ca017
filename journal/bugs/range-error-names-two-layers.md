# With fused layers, a range error names two layers

**Status.** Open.

**Found by.** An independent test.

**Symptom.** The cluster says "server.0 or server.2" where the reference says "server.0". The remedy is the same.

**Cause.** The bank sees only the product of the two layers' weights, and fails before the servers' check ends.

**Fix.** None. Waiting for the servers' check would delay a failure that must be final at once; see [the earlier
fix](refusal-names-wrong-layer.md). The bank could instead continue with a zero gradient when `u` exceeds its bound, and leave the
error to the servers' check. That was rejected without being built: a deviating server could then remove a chunk's rows from the silo
layers' sum by altering one word, where today it ends the run.
Keeping the failure and refining only its message was rejected too. It would open the servers' check after a final failure, which gives a deviating
server further results, and that check needs the terms of every chunk, including those that the failure cancels.

No function of the bank's view can name one layer. The bank gets `u = s @ (W * v).T`, where `s` has the signs of the hidden layer's outputs.
Take `W` and `v` within their limits, and a power of two `c` that takes `u` past its bound. The weights `(c * W, v)` and `(W, c * v)` have the same `s` and the same `u` for every
row. Only the hidden layer exceeds its limit in the first, and only the output layer in the second. So the name must come from the servers, as a further
result after a failed check.

**Cost.** None.

**Test.** `tests/cluster/training/test_range_messages.py::test_cluster_names_only_the_fused_layer_that_exceeds_its_limit`.
