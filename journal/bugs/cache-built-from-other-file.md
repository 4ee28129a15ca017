# The row cache could be built from another file than the one that was hashed

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A link was switched to another version of a table during the second pass, and then back. The bank trained
on the other version and exited with 0.

**Cause.** The prepared rows were keyed by the first pass's content digest, but the second pass never hashed what it
read. Both passes were guarded only by a `stat` of the path after the pass.

**Fix.** The second pass hashes its values and must reach the scan's digest. The scan has no digest to compare with, so
it checks `fstat` of every file that it opens against the signature under which it is cached. Resolving the path once
was considered, but misses a renamed parent directory. A failed second pass also removes the cached scan; otherwise a
change that keeps the metadata would be refused at every later start, even in a new run.

**Cost.** One more BLAKE3 pass over the values; not measured. The cache's format version is raised, so each silo
rebuilds its cache once.

**Test.** `tests/unit/data/test_table.py::test_link_that_is_switched_during_one_pass_is_noticed` and
`::test_change_that_keeps_the_metadata_is_refused_and_then_scanned`.
