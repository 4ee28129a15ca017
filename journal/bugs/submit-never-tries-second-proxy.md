# `submit` never tried the second proxy

**Status.** Fixed.

**Found by.** The independent `connection-fixes` test.

**Symptom.** With a frozen first proxy, every submission failed after 30 s.

**Cause.** The handshake's timeout equalled the deadline of all retries.

**Fix.** That timeout is 3 s plus the elapsed time, also for confirmations.

**Cost.** A handshake of over 3 s is repeated.

**Test.** `test_submission_outlasts_frozen_proxies_and_slow_agents`.
