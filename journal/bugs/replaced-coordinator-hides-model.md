# After a takeover, `audit --model` rejected the released model

**Found by.** The independent `result-fixes` test.

**Symptom.** With servers' files from during the training, no evidence named a model. 0c1e8b0 passed.

**Cause.** The model check counted a stopped, replaced coordinator as a server that should have the banks' heads. So it did a stopped server's earlier file.

**Fix.** It uses the same chains as the check of the silo heads.

**Cost.** The audit removes repeated evidence twice.

**Test.** `test_stopped_coordinator_does_not_hide_the_model_of_newer_heads`.
