# Training hangs if an owner collects for no bank

**Status.** Fixed. No release had it.

**Found by.** An independent test of [collectors on routes](../many-slow-banks.md).

**Symptom.** With 33 banks, 34 workers per server and 34 shards, step 1 never committed, and `status` named nobody. With 33 workers, it did.

**Cause.** With more workers than banks, some worker is on no bank's first route. Such a worker skipped every sum to which none of its own tasks
adds a term, including the parts that it owns.

**Fix.** A worker without banks keeps its own parts in `collected_owners`.

**Test.** `tests/simulation/test_membership.py::test_owner_that_collects_for_no_bank_finishes_its_parts`.
