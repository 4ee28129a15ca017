# A bank's reply time shows the number of categories

**Status.** Fixed.

**Found by.** The review of sparse embeddings.

**Symptom.** One bank sends `Done` directly after it has decoded a step's sum, so the orchestrator could time the decoding. The next step's activations follow the update.

| Distinct categories of 4,096 | 1 | 512 | 2,048 | 4,096 |
|---|---|---|---|---|
| Decoding before, processor ms | 1.0 | 1.5 | 3.2 | 8.4 |
| Decoding after, ms | 10.9 | 11.8 | 11.4 | 12.9 |
| Update before, processor ms | 0.7 | 0.5 | 1.5 | 3.9 |
| Update after, ms | 9.8 | 10.7 | 10.0 | 9.8 |

These are medians of 25 steps of `large-table` on a machine with a load of 90. The standard deviations after the fix were 1.3 to 12 ms.

**Options.** Peeling in a fixed number of rounds over all cells would multiply the work. Dummy categories need the count before decoding, and an overestimate would break
the failure bound. Repeated indexes would equalize the update's arithmetic, but not its cache misses. None of these was built.

**Fix.** `SparseTables` times three sums of distinct categories once, and sleeps until 1.25 times that has passed. The clip norm is taken over a fixed length.

**Cost.** About 15 ms per step of `large-table`, without processor time, also in a replay and in the reference.

**Test.** `tests/unit/training/test_sparse_tables.py::test_reply_times_do_not_depend_on_the_number_of_categories`.

## After the processor slows down

**Cause.** The padded time was calibrated once, so on a processor that later became over 25% slower, only batches of many categories exceeded it.

**Fix.** Before each padded section, `SparseTables` times the optimizer on 2,048 constants, and scales the padding by that time over its calibrated one. The factor is
at least 1, and the probe does not depend on the batch. Timing a whole batch of distinct categories instead would nearly double the cost. Raising the padding after an overrun would itself show that batch.

Two runs of 1,500 batches of 4,096 distinct categories, on a virtual machine with a load of 27 on 32 cores. The fastest 5% of a run stand for a calibration on an idle host.

| | Median slowdown | Median factor of the probe | Overruns without the probe | With it |
|---|---|---|---|---|
| Decoding | 1.39, 1.31 | 1.37, 1.23 | 91%, 76% | 4%, 7% |
| Update | 1.59, 1.43 | 1.39, 1.33 | 93%, 95% | 16%, 9% |

With the calibration under that load, overruns were at most 0.6% either way. The probe does not see a slowdown of only the memory, or one that begins after it.

**Cost.** 0.17 ms per padded section, and 2% to 4% more padding at an unchanged load.

**Test.** `test_reply_times_hide_the_categories_after_the_processor_slows_down`.

## A slowdown that the probe misses

**Cause.** Padding only hides work that fits into it. The work itself still followed the number of categories, so every overrun showed a batch with many.

**Fix.** The work no longer depends on that number. The decoder runs seven rounds. Each tests every cell and peels a sixth of the capacity, and dummy entries of 0 at random cells fill the round.
So dummies need no count in advance, and never enter the sketch's failure bound. The result has the capacity's rows, and the optimizer updates them all, after which a mask restores the dummy rows.
Only the decoding and the optimizer keep their padding, for cache effects. Models and digests are unchanged.

Medians of about 115 steps each of `large-table`, in processor ms, at a load of up to 36 on 32 cores:

| Distinct categories of 4,096 | 1 | 512 | 2,048 | 4,096 | AUC, 1 against 4,096 |
|---|---|---|---|---|---|
| Decoding, as after an overrun, two runs | 8.0, 8.3 | 8.0, 8.6 | 8.1, 8.4 | 8.3, 8.5 | 0.58, 0.56 |
| Update, the same | 5.7, 6.0 | 5.6, 6.0 | 5.6, 6.0 | 5.7, 6.0 | 0.48, 0.48 |
| Decoding with its padding | 10.8 | 10.8 | 10.9 | 10.9 | 0.51 |
| Update with its padding | 6.8 | 6.8 | 6.8 | 6.8 | 0.55 |

An overrun now shows up to 3% of the decoding, where it showed a factor of 8. One of 4,258 full sketches, with capacities of 32 to 65,536, needed an eighth round.

**Failed attempt.** With the same dummy entries in every round, their cells stayed in the cache, and the AUC without padding was 0.69. Each round now draws its own.

**Cost.** None: 17.7 ms per step, against 19.7 ms before.

**Test.** `test_reply_times_hide_the_categories_after_a_slowdown_that_the_probe_misses`, and `tests/unit/nn/test_sketch.py::test_array_sizes_do_not_depend_on_the_number_of_indexes`.
