# A directory with missing or leftover parts was trained on

**Status.** Fixed.

**Found by.** The independent test of clients and connectors.

**Symptom.** fastparquet wrote 600 rows over an export of 900, and left three earlier parts. `reference` trained on 900 rows without a message. It also trained on 500 of 600 rows
after one part was lost, and on two of the three parts that a Databricks commit listed.

**Cause.** Nothing read `_metadata`, the `added` list of `_committed_ID` or Redshift's `manifest`.

**Fix.** A new run and `predict` compare each directory with these files. `_metadata` must have the parts' row count. A commit must have all of its current parts or none, and a `manifest` no more entries than there are parts.

**Rejected by reasoning.** Comparing the paths in `_metadata`: they are optional, and a renamed part is harmless. Refusing parts that a `manifest` omits: each export of further partitions replaces it.

**Cost.** With `_metadata`, each footer is read once more. Whoever adds or removes parts by hand must remove that file.

**Test.** `tests/unit/data/test_manifests.py`.
