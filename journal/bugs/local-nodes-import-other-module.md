# `train_local` trained another version of the caller's module

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** The nodes imported an installed version, and `verify_run` in the same script refused the model.

**Cause.** They got the caller's environment, but not its `sys.path`.

**Fix.** In a job with a module, the nodes get that path as `PYTHONPATH`.

**Cost.** None.

**Test.** `test_nodes_import_the_module_that_the_caller_does`.
