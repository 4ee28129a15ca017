# A crash in an export overwrote the model from before a rewind

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A silo was killed between its writes of `model.safetensors` and `release.v1`. After its restart,
`model-before-rewind-STEP.safetensors` had the new model. Without a rewind, the same kill created such a file.

**Cause.** `release.v1` still named the previous export, so the new model counted as abandoned. The copy's name had only
the step, so a retry after ENOSPC and a second rewind to that step also overwrote it.

**Fix.** A copy gets an unused name, unless an equal copy exists. A new copy is removed if the export then writes the
same bytes. Copying only a model whose digest is in `release.v1` was rejected: it loses a model if a rewind follows the
crash.

**Cost.** Further copies of one step end in `-2`, `-3` and so on. A second fault in the retry of one export can leave a
redundant copy.

**Test.** `tests/unit/silo/test_release_store.py`
