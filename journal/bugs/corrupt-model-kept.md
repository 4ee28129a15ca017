# A damaged or older model was kept, and `local` published it

**Status.** Fixed.

**Found by.** Four independent tests.

**Symptom.** A finished silo kept a corrupt model. `local` copied it, or an older one, over the run's model
and printed the right digest.

**Cause.** The silo only tested that both files exist, and `local` trusted `result.json`. A crash between the
two writes left the result of another model.

**Fix.** `read_verified_result` checks the model's checksums, its step and digest against `result.json`, and
that file and the export's record hash against `release.v1`. The silo and `local` both use it, so a spare
replica's model from before a rewind is not chosen either. Files that fail are rebuilt from the servers.
`result.json` is removed before its model is replaced.

**Cost.** `result.json` is missing while a new model is written.

**Test.** `tests/cluster/releases/test_released_model.py::test_damaged_outputs_are_rebuilt_and_never_published` and
`tests/cluster/releases/test_released_model.py::test_crash_leaves_no_result_of_another_model`
