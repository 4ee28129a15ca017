# Banks could run different code for a module if it differed only on large inputs

**Status.** Fixed for differences that cover a range of magnitudes, and for sentinel values. Open for narrow intervals.

**Found by.** A reading of the manual of 0c1e8b0, which stated it as a limit.

**Symptom.** Modules that clamp their inputs at 100 and at 1,000 had one fingerprint, so the parties connected and `predict` accepted either.

**Cause.** The fingerprint's inputs ended at 32, and activations reach 32,768.

**Fix.** It adds zeros, and both signs of seven magnitudes from 2^-12 to 2^16. Handshakes always include them, and model files from setup version 7. A coordinator
accepts the record that an earlier release stored. An operator limit ends a loop that large inputs would make endless.

Large inputs amplify rounding, so the new projections have 8 fraction bits and omit the weight gradient. Nine modules, among them attention, a GRU, cross layers and
periodic embeddings, kept their fingerprints under PyTorch's and MKL's default, AVX2 and SSE kernels on one processor. [Others did not](fingerprint-depends-on-processor.md).

**Sentinels.** A module that replaced `-999` had the fingerprint of one that did not. Each number that a forward pass gives to an operator is now an input too, with both signs.
The fingerprint includes it only if the outputs there differ from those of both neighbors, and these agree. So `x == -999` and `x + 999 == 0` have one fingerprint,
and a module without such a value keeps its own. That takes 2 more forward passes, and 2 per 16 constants, after [a correction](sentinel-search-on-equal-columns.md). A sentinel that the code hides, as in `2 * x == -1998`, is not found.

**What remains.** The same method does not work for the ends of an interval. A module with `floor` jumps at every integer, so any further constant would change its fingerprint.
No finite set of inputs finds every difference: for any set, some interval has none of them. Only a hash of the captured graph would. It was not built:
the graph can change with the PyTorch version or a refactoring, which would refuse correct banks and stored models, and the servers capture no graph.

**Cost.** 46 more forward passes of 8 rows per module and start. No step changes.

**Test.** `test_fingerprint_differs_for_code_that_differs_only_on_large_inputs`, `test_fingerprint_differs_for_code_that_differs_only_on_one_value`.
`test_fingerprint_differs_for_code_that_differs_only_in_a_narrow_interval` is expected to fail.
