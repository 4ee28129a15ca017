# Banks could run different code for a module if it differed only on large inputs

**Status.** Fixed for differences that cover a range of magnitudes, and for sentinel values. Open for narrow intervals, which no fingerprint can cover without refusing equal code.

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

**Why no probe can close it.** Let a fingerprint evaluate a module at finitely many inputs, chosen in any way from its earlier results. For `nn.Linear`, those inputs leave a gap, so take
an interval inside it. A module that differs only there returns the same results, so it gets the same inputs and the same fingerprint. That holds unless the probes include every input:
2^32 values for one column, and 2^(32 n) for a box in n columns. The gradient above 32 is the same case.

Reading the module's constants does not help in general. A module can test any Boolean formula on its inputs' signs with `relu` and sums, and add the result to a linear layer. It equals that layer
exactly if the formula has no solution. So a fingerprint that is equal for equal functions, and only for them, would decide satisfiability. Every practical one either misses a difference or refuses equal code.

**What comparing the code would break.** A prototype compared the operators and arguments of both captured graphs. It told two interval modules from `nn.Linear`, which the fingerprint does not.
But it also differed for 7 of 8 pairs of equal modules that have one fingerprint: `F.linear` and `x @ w.T + b`, an in-place ReLU, swapped factors, `x * x` and `x ** 2`, `silu` and its formula,
`view` and `reshape`, and axis 1 and -1. Only renamed variables kept it. Each such edit, also in a library that the factory imports, would refuse a correct bank, a resumption and `predict` for a stored model.
Two PyTorch versions were not compared. A hash of the source is stricter still, and misses imported code. The servers also capture no graph, so they could not compare it.

**Cost.** 46 more forward passes of 8 rows per module and start. No step changes.

**Test.** `test_fingerprint_differs_for_code_that_differs_only_on_large_inputs`, `test_fingerprint_differs_for_code_that_differs_only_on_one_value`.
`test_fingerprint_differs_for_code_that_differs_only_in_a_narrow_interval` is expected to fail.
