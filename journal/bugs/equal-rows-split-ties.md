# Equal rows got different scores, so a bank's exact metrics differed from those of `predict`

**Found by.** The independent `models` test.

**Symptom.** With many equal rows, average precision was 0.326 in `bank-metrics.json` and 0.311 from `predict`'s scores.

**Cause.** BLAS rounds the rows of a partial tile differently, and selects its kernel by the matrix's shape. So a score's last bit depended on the
row's index in its chunk.

**Fix.** In evaluation, a linear layer multiplies blocks of exactly 192 rows, and pads the last. With one thread, equal rows were equal in all 90
shapes on each of OpenBLAS's Nehalem, Sandybridge, Haswell, Zen and SkylakeX kernels. Blocks of 512 failed in 8 shapes on SkylakeX, and five threads
failed on most kernels, so the scoring uses one BLAS thread. This does not cover a PyTorch module's own products, or another BLAS with a tile that
does not divide 192.

**Cost.** On a loaded machine, four layers took 9.3 instead of 9.2 microseconds per row for `predict`'s slices of 576 rows, and 11.7 instead of 9.6
for the final scoring's 512. A stored model's scores can change in their last bits, as they do between platforms.

**Test.** `tests/unit/nn/test_equal_rows.py`.
