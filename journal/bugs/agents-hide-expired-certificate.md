# Agents neither announced nor named an expired certificate

**Status.** Fixed.

**Found by.** The independent `access` test.

**Symptom.** The bank read that the connection was closed, and `submit` added that the run may still start. The servers' agents logged nothing.

**Cause.** asyncio's TLS server sends no alert and reports no failed handshake. Only nodes checked the dates.

**Fix.** Agents log the nodes' warning daily from 30 days ahead. A member with an expired certificate says so before it connects. A server's agent delivers its
alert, and logs each distinct refusal once. `submit` still retries after an alert, because the server may be about to reload its consortium file.

**Test.** `tests/unit/agent/test_certificates.py::test_own_expired_certificate_is_named`, `test_expiry_is_announced` and
`test_unknown_certificate_is_named_on_both_sides`.
