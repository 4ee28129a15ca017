# A second API call trained the first call's module

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** After a factory's configuration file changed from ReLU to SiLU, `api.train_reference` returned the ReLU model.

**Cause.** Captured graphs were cached for the process under a digest of the source files and Python state, which omits whatever else a
factory reads.

**Fix.** Captures expire with each API call, and the digest is deleted.

**Cost.** A repeated `api.predict_file` of a small module took 0.76 to 1.05 s, against 0.47 to 0.68 s, on a loaded machine.

**Test.** `test_each_api_call_captures_the_module_again`.
