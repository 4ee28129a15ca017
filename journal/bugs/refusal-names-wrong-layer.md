# A range error named the wrong layer

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One SGD step took `server.0` far past its weight limit. The reference said so, but the cluster blamed a row's
gradient at `silo.0` and advised a larger `gradient_scale`. No range error said that its advice needs a new run.

**Cause.** The fused layers' ring, and the ReLU comparisons of a plan with truncations, hold only the values of weights within
the limit. A silo backpropagated the wrong result and failed before the servers' checks finished.

**Fix.** With fused layers, a silo whose backward pass fails compares the revealed derivative with its bound. An excess proves
that server weights are past their limit, so it gives that cause and remedy. It cannot tell the two layers apart, and names
both. With truncations and SGD, the ReLU compares the whole word, as the reference does. Waiting for the servers' checks was
not chosen: a failure must be final at once, or a deviating server could learn more from it.

**Cost.** With truncations, SGD and silo weights, a hidden unit's forward rounding deals 6.7 words per row instead of 4.5 to
5.0, in the same rounds. Steps per minute were not measured. No digest changes.

**Test.** `tests/cluster/training/test_range_messages.py`.
