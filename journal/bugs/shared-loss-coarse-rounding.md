# The loss on shares rounded small gradients too coarsely

**Status.** Fixed before release.

**Found by.** The full suite: a private job's gradient was 1.125 times PyTorch's, with `gradient_scale = 256` and 16,384 rows.

**Cause.** The unrounded gradient has 62 bits. The loss always dropped 32 of them, and multiplied the result by a power of two if the
row limit had more than 30 bits. This job's limit has 38, so its gradients were multiples of 256 units, and a legitimate row's is about 4.
The first guess was a bias, because five batches gave 1.04 to 1.13. They shared their dither; the error was noise.

**Fix.** The loss drops only the bits below the plan's unit. The products, limits and rounds are the same. Lowering the row limit was
not chosen, because it would end runs that earlier releases finish. A scale per row would cost a round and cannot serve `mse`.

| Relative RMS error of the hidden layer's gradient, five batches | |
|---|---|
| Loss at the silos (setup version 5) | 0.024 to 0.027 |
| On shares, before | 0.20 to 0.26 |
| On shares, now | 0.024 to 0.027 |

A sweep compared both setup versions over `bce` with and without a class weight, `focal` and `mse`, 0 to 2 hidden layers, scales up to 65,536 and
batches of 256 and 16,384 rows of small gradients. With hidden layers, the error on shares is at most 1.1 times that at the silos.

**What remains.** Without a hidden layer, the row limit has up to 46 bits, and a row's dithered factor has 30 below it. The error is at most 7e-4
up to a scale of 256, against 4e-5 at the silos. At 65,536 it is 0.075, against 8e-4; a model with a hidden layer has 0.6 there in both versions.

**Test.** `tests/unit/nn/test_shared_loss.py::test_wide_row_limit_keeps_the_resolution_of_small_gradients`.
