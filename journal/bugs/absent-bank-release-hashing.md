# A release without a bank marked an old model as newly hashed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** 6bd944d released a 2c5c32f run without the one bank that had upper-case UUIDs. The digest was right, and scores
were off by up to 0.70.

**Cause.** Every model was written with the newest rules. Only a bank's table digest noticed the change, and an absent
bank's is not compared.

**Fix.** A silo learns the run's [setup version](warm-start-category-hashing.md) from both servers, and writes that
version's rules into the model.

**Cost.** None beyond that of the setup version.

**Test.** `tests/cluster/compatibility/test_category_hashing.py::test_release_without_a_bank_keeps_the_scores_of_format_1`.
