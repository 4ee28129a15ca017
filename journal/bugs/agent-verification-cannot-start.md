# Verifications failed after ordinary changes

**Status.** Fixed.

**Found by.** The independent `agents` and `user` tests.

**Symptom.** `submit --verify` stayed pending once a bank had joined, and failed if a server had lost the run's directory or a bank had
deleted `cache/`. A new bank's export did not serve a continued run.

**Cause.** A verification named the current banks, read the verified run's job file, and created no cache. The manual named only `export`,
which drops the optimizer state.

**Fix.** The servers' agents give the run's banks to `submit`, a server reads the verification's own job file, and every start creates the
cache. The manual and the blocker name the continuation file.

**Cost.** One more request if the banks have changed.

**Test.** `test_three_months`, `test_verification_needs_no_job_file_or_cache_of_the_verified_run`.
