# A bank never tried the second proxy

**Status.** Fixed.

**Found by.** The independent `assumptions` test.

**Symptom.** No step committed while the first of a host name's two proxies was frozen or had no backend.

**Cause.** Each attempt took the first IP address that completed a TCP handshake.

**Fix.** Each network path remembers when each IP address last failed a connection, a tunnel or a handshake, and tries the most recent failure last. Agents and
`HTTPS_PROXY` hosts share that. A rotating index was rejected, because a resolver that also rotates could cancel it. The first version asked the socket for its
peer, which fails after a reset.

**Test.** `tests/unit/net/test_routing.py::test_second_ip_address_is_used_after_a_failed_handshake` and `test_second_http_proxy_is_used_after_a_failed_tunnel`.
