# A cache that could not be mapped counted as damaged

**Status.** Fixed.

**Found by.** The independent `limits` test of 0c1e8b0.

**Symptom.** Under an address-space limit, a silo rebuilt its intact cache and exited with 2: `the file is damaged right after writing; check the
disk`.

**Cause.** `_map_file` took every `OSError` for a missing file, including ENOMEM and EMFILE.

**Fix.** A lack of a resource is raised with its own message, so the node exits with 75 and keeps the file.

**Cost.** None.

**Test.** `test_cache_that_cannot_be_mapped_is_transient_and_not_rebuilt`.
