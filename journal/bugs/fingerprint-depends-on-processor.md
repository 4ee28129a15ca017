# A module's fingerprint depended on the processor

**Status.** Fixed for the inputs that [0.4.0 adds](fingerprint-misses-large-inputs.md). Open for modules that amplify rounding at inputs up to 32.

**Found by.** A test of a17e342a with MKL's AVX-512 and AVX2 kernels.

**Symptom.** For two cross layers before a transformer layer, `predict` with the other kernels refused a new model as having other code, and accepted that of 0.3.0.
The handshake's fingerprint differed too. Five of 16 modules were affected, each with 3 to 8 of 8 seeds.

Also, a model file's fingerprint ran on all cores, and the new inputs made it 8 times as costly: 3.1 s and 80 CPU seconds on a busy 32-core machine.

**Cause.** A product of inputs near 2^16 is so large that its rounding error decides a sine, and the input gradient of a saturated softmax, whose terms cancel.

**Fix.** The new inputs above 1 have no gradient projection. Outputs count as refused if a relative change of the inputs by 2^-30 moves one by more than the projection's resolution.
The same test does not work for gradients: their error is noise, so processors would disagree near its threshold. The new projections of the 16 modules then agreed for 16 seeds each.
Loading a graph limits PyTorch to one thread, and that fingerprint took 0.1 s.

**Cost.** The fingerprint misses code that differs only in its gradient above 32, as it did in 0.3.0.

**What remains.** As in 0.3.0, three gated layers before attention differ at inputs of 32, and the handshake differs for a sine after a float32 product.
Omitting that gradient would miss a straight-through clamp at 5, which changes the training of ordinary rows. So it stays.

**Failed attempt.** Omit an input bound's projections if 8 relative perturbations of the inputs by 2^-50 move one by more than a threshold. It ran on 576 modules: 1 to 6 cross layers,
four heads and 24 seeds. Each ran with the default, AVX2 and SSE kernels of PyTorch and MKL.

| Threshold | None | 2^-14 | 2^-16 | 2^-20 | 2^-24 |
|---|---|---|---|---|---|
| Modules whose fingerprint differs between the kernels | 118 | 101 | 97 | 105 | 120 |
| Of these, equal before | 0 | 2 | 2 | 10 | 25 |

All 96 modules with 3 or more layers before attention differed at every threshold. The noise itself depends on the kernel: for one module it was 0.04 and 0.03,
but 7e-13 with SSE. So no party can measure whether another's result will differ. Only a comparison with a tolerance could work, and a hash allows none.

**Test.** `tests/unit/nn/test_portable_fingerprints.py`. `test_fingerprint_of_an_ill_conditioned_module_does_not_depend_on_the_last_bit` is expected to fail.
