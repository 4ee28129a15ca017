# Equal rows got different scores, so a bank's exact metrics differed from those of `predict`

**Found by.** The independent `models` test.

**Symptom.** With many equal rows, average precision was 0.326 in `bank-metrics.json` and 0.311 from `predict`'s scores.

**Cause.** BLAS rounds the rows of a partial tile differently, and selects its kernel by the matrix's shape. So a score's last bit depended on the
row's index in its chunk.

**Fix.** In evaluation, a linear layer multiplies blocks of exactly 192 rows, and pads the last. With one thread, equal rows were equal in all 90
shapes on each of OpenBLAS's Nehalem, Sandybridge, Haswell, Zen and SkylakeX kernels. Blocks of 512 failed in 8 shapes on SkylakeX, and five threads
failed on most kernels, so the scoring uses one BLAS thread. This does not cover another BLAS with a tile that does not divide 192.

A PyTorch module gets the same blocks, padded with repeated rows, because it may refuse zeros. For a gated linear layer, an MLP, attention, a
convolution and a GRU at two widths, 81 of 100 rows had several logits before, and none after, on one processor.

**Cost.** On a loaded machine, four layers took 9.3 instead of 9.2 microseconds per row for `predict`'s slices of 576 rows, and 11.7 instead of 9.6
for the final scoring's 512. A stored model's scores can change in their last bits, as they do between platforms.
For 1,024 rows on a loaded machine, those ten models took 1.7 to 14.6 ms instead of 0.6 to 16.9 ms, and each at most 4 ms more.

**Test.** `tests/unit/nn/test_equal_rows.py`.
