# A verifying bank that got SIGTERM exited with 0

**Found by.** The independent `access` test.

**Symptom.** `duotrain silo --verify && deploy` accepted a model whose result was `incomplete` or `failed`.

**Cause.** Every node turned a signal into a clean exit, but here 0 means `passed`.

**Fix.** A verifying bank exits with 128 plus the signal's number.

**Cost.** A service manager shows such a stop as a failure.

**Test.** `test_stopped_bank_does_not_exit_with_0`.
