# After an edit of a PyTorch factory, every bank signed `failed`

**Found by.** The independent `access` test.

**Symptom.** The banks replayed with the new code, and `audit` said not to use a correct model.

**Cause.** The verifying bank never compared the model's module fingerprint.

**Fix.** It reads its model with `read_runnable_model`, which refuses other code before any result is stored.

**Cost.** One evaluation of the module at the start.

**Test.** `test_bank_with_other_module_code_signs_nothing`.
