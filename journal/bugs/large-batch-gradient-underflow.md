# Large batches rounded the silos' row gradients to zero

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With batches of 65,536 rows, 0.02% fraud and a trained model, a silo layer's update was 40% off after 8 steps.

**Cause.** A row's gradient had 16 fraction bits at that batch size, and was rounded to nearest. The small gradients of
legitimate rows vanished, and those of fraud rows remained.

**Fix.** If `batch_size` or `gradient_scale` leaves fewer bits than the default job has at 4,096 rows, every rounding of the
silos' backward pass adds one dither value per row. The sum over rows is then unbiased, and that layer is 1.2% off. Taking
the bits from the activations was not chosen, because that would erase small features instead.

**Cost.** New runs of those jobs have another digest. One more pass over each gradient matrix, not timed.

**Test.** `tests/unit/nn/test_update_tolerance.py::test_large_batch_keeps_row_gradients_below_the_resolution`.
