# `verify --distributed` hung once a local run's certificates had expired

**Found by.** The independent `access` test.

**Symptom.** It printed nothing, because refused nodes keep running.

**Cause.** Neither launcher looked at the dates of the certificates that `local` had created.

**Fix.** `local` renews an expired certificate. `verify --distributed` names the expiry and that remedy, so that only `local` writes the run's
consortium file.

**Cost.** A verification that the expired key signed must be repeated after the renewal.

**Test.** `test_expired_certificate_is_refused_until_the_run_renews_it`.
