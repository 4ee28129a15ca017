# `audit` passed with one bank's file, or with unsigned files

**Found by.** A reading of the manual of 0c1e8b0, which stated it as a limit.

**Symptom.** Status 0 and `Audit passed.`, although no server's log was checked or anyone could have written the files.

**Cause.** Missing and unauthenticated evidence was only a line of the summary.

**Fix.** With an evidence file or `--consortium`, it is the finding `completeness`. A signature that no consortium file checks counts as none, because
anyone can create a key. A worker's evidence does not represent its server. A party's check of its own directories keeps status 0, because the
runbooks use it, but no partial audit prints `Audit passed.`

**Cost.** The option `--allow-partial`. A bank that has left, or evidence of versions 1 to 3, would otherwise fail every audit.

**Test.** `test_audit_fails_for_incomplete_or_unsigned_evidence` and `test_audit_passes_only_with_authenticated_records_of_every_party`.
