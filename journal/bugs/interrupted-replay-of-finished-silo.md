# An interrupted replay left a finished silo unfinished

**Status.** Fixed.

**Found by.** An independent test. It was a regression of [an earlier fix](finished-silo-keeps-wrong-category-rules.md).

**Symptom.** A finished 6bd944d silo was stopped on a full disk during its one replay after the upgrade. It then had no
`result.json`, and stayed in `connecting` until both coordinators ran.

**Cause.** The silo removed `finished.v1` and `result.json` before every write of a model, even one of the same export.

**Fix.** It removes `finished.v1` only if that names another record, and `result.json` only if the new result differs.
`release.v1` names the export only after both outputs are written, so an interrupted replay is repeated.

**Cost.** One more read of `result.json` per export.

**Test.** `tests/unit/silo/test_interrupted_replay.py::test_failed_rewrite_of_the_final_model_keeps_the_silo_finished`.
