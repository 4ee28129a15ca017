# A bank's reply time shows the number of categories

**Status.** Fixed while a bank's steps fit the padded time. The code is not constant-time.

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
`test_reply_times_hide_the_categories_after_the_processor_slows_down` shows what remains, and is expected to fail.
