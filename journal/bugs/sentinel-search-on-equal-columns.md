# The search for a module's sentinels depended on rounding, and could fail or exhaust memory

**Status.** Fixed before any release had it.

**Found by.** The independent test of the fixes to models, which called the search directly on 19 modules.

**Symptom.** `x > x.mean(-1)` and the phase of an FFT had false sentinels. The phase had them with the processor's own kernels, and none with PyTorch's default and MKL's SSE kernels,
so its peers would refuse it. A module with attention over 150 sliced columns took 2,526 MB, against 585 MB for the 192 rows of `predict`.
With `torch.func.jvp` or a meta tensor, the check of the module ended with an internal error, which applies to stored runs too.

**Cause.** A candidate filled every column of its row, so rounding alone decided some results. Every slice index was a candidate, and all were in one call.
`tolist` raises for a tensor without storage.

**Fix.** A candidate fills half the columns of each of two random rows. A call has at most 192 rows, and the indexes of views are no candidates: that module now takes 606 MB.
A tensor without storage is skipped. None of the 19 modules has a false sentinel with either set of kernels.

**Test.** `tests/unit/nn/test_sentinel_projections.py`.
