# Agents refused a certificate that nodes accepted

**Status.** Fixed.

**Found by.** The independent `assumptions` test.

**Symptom.** With a `serverAuth`-only certificate, a bank's agent never connected, and no log said why.

**Cause.** Agents built their own contexts with the `ssl` module, which verifies the purpose and has no verification callback.

**Fix.** Agents use the nodes' `PinnedCertificates` and `TlsSession`, through `agent/tls_socket.py`. The nodes' `TlsStream` was not reused, because it needs the
send thread and the heartbeat monitor.

**Test.** `tests/unit/agent/test_certificates.py::test_extended_key_usage_is_ignored`. Three tests that made a `Channel` from plain or `ssl` streams now make it
with a handshake.
