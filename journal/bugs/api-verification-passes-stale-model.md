# `api.verify_distributed` passed a run directory with an earlier model

**Found by.** The independent `clients` test.

**Symptom.** After an interrupted resumption, every result was `passed` at step 30, and `export_model` exported the run directory's model of step 10.

**Cause.** Only the command compared that file with the banks' model.

**Fix.** The launcher does, for both, by the digest of everything that determines the scores.

**Cost.** None.

**Test.** `test_function_refuses_a_run_directory_with_another_model`.
