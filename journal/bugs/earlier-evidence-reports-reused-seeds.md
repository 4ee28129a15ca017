# `audit` reported every seed as reused for evidence of 0.2.0 beside a later file

**Found by.** The independent `result-fixes` test.

**Symptom.** 136 `randomness` findings for honest evidence. 0c1e8b0 passed the same files.

**Cause.** The [fix for equal hosts](equal-hosts-fail-audit.md) grouped evidence by party, and a file before version 4 names none.

**Fix.** Such a file belongs to the parties that have its `directory_id`, also for `chain_count`.

**Cost.** None.

**Test.** `test_evidence_without_a_party_counts_once_with_its_directory`.
