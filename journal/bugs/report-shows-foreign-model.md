# The report showed another run's model

**Symptom.** After another run's `model.safetensors` was copied into a silo's state directory, `report` gave its digest as the released
model, beside "The audit passed".

**Cause.** The summary read the file, and the audit read the chain. Nothing compared them.

**Fix.** `release.v1` names the export record that the output files came from. The report describes the model only if the files match
that entry, and the record is a silo's head or in a server's chain. A contradiction fails the report's audit. Comparing with `result.json`
alone would miss a copy of both files. A model of 0.1.0 has no such entry, and is shown as unconfirmed.

**Test.** `test_model_of_another_run_fails_the_audit`
