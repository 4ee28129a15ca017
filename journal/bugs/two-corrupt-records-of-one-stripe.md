# Two corrupt records of one stripe and a lost disk halted the run

**Status.** Fixed after 0c1e8b0.

**Found by.** The design of the [parity](corrupt-record-and-lost-disk.md), which listed it as a limit.

**Symptom.** Two old records of one block were corrupt, 16 indexes or a multiple apart, as after two bad pages. If the other server lost its disk
before the background check found them, the run halted until a backup was restored.

**Cause.** A stripe had one XOR, which restores one record.

**Fix.** A stripe has three syndromes. Syndrome k is the XOR with each record shifted by k times its position, so the first is that of 0.3.0.
Any three records of a stripe can be lost, and so any three pages of a block. A server uses a row of 0.3.0 as it is, and rebuilds it at start-up.

One code over the whole block would restore any 48 records from the same bytes. It was not built: it takes 48 operations per record instead of 3,
and the rows of 0.3.0 would need a second decoder. No code restores more records than it has syndromes, so four of one stripe still need another copy.

**Cost.** With records of two banks, parity takes 30 bytes per record instead of 10, and 7.3 to 10.0 µs of processor time instead of 8.1 to 8.2.
Pruning writes a row of 15 KB instead of 5 KB, with no further fsync.

**Test.** `tests/unit/commit/test_chain_copy.py::test_two_corrupt_records_of_one_stripe_survive_the_loss_of_the_other_disk`. As an expected failure, it lacked
the second connection, in which the source rewrites its own database. `tests/unit/commit/test_long_chain.py` has three pages, every triple of a stripe, and the rows of 0.3.0.
