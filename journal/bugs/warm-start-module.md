# A warm start ignored the module's fingerprint

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A module had random Fourier features as a plain attribute. With another `seed`, ROC AUC fell from 0.91 to
0.49 at step 0. Edited code passed too.

**Cause.** Only `predict`, the export and `verify` compared the file's fingerprint.

**Fix.** A warm start computes the fingerprint of its own modules with the file's weights, so it imports no factory that
the file names, and a module may be renamed. If the file's seed would match, the refusal says so. Like the holdout's
refusal it applies to the setup, so a run that has begun still resumes. The constant is still not in the file, so
`load_state_dict` alone does not restore it.

**Cost.** One fingerprint at each start of a silo, not timed.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_module_must_compute_the_values_of_the_file`.
