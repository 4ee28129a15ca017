# A damaged continuation file was kept, and `local` published it

**Status.** Fixed before its release.

**Symptom.** A finished silo kept a damaged or missing `continuation.safetensors`, although the servers
still had the export. `local` copied the first bank's file over the run's intact one.

**Cause.** The silo verified only the model and `result.json`.

**Fix.** `release.v1` has the file's hash. A silo with another file gets the export again, and `local` waits for that.
`status`, `report` and `audit` do not need the file, so they ignore it.

**Cost.** A finished silo that restarts after the file was moved away needs the servers, as it does without its model.

**Test.** `tests/simulation/test_continued_runs.py::test_finished_silo_rebuilds_a_damaged_continuation_file`
