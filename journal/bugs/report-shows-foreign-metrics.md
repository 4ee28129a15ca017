# The report showed another run's metrics

**Symptom.** `report` showed the metrics of another run's `validation.jsonl`. With that run's evidence in `--with`, it also
described that run's model file as the released model.

**Cause.** Nothing compared the validation log with the chain, and any node's chain or head could confirm a model.

**Fix.** Only a chain that has the silo's own head confirms its files. An entry whose attempt ID that chain lacks is omitted, and fails
the audit unless it may be newer than the evidence. Without such a chain, the metrics are marked as unconfirmed.

**Tests.** `test_validation_log_of_another_run_fails_the_audit`, `test_evidence_of_another_run_does_not_confirm_its_files`
