# Faults that the test of bank certificates found

| Fault | Cause | Fix |
|---|---|---|
| `keygen --certificate` installed an expired certificate, or one that was not valid yet | No check. A node presents its newest pinned certificate, so it would be refused beside a valid older one | `keygen` refuses both |
| A certificate for an RSA-PSS key was installed, and loading it then said to restore a backup | `cryptography` loads that key as plain RSA, and OpenSSL finds no match | `keygen` loads the pair into TLS before it installs it |
| A PEM file in UTF-16 was "not a duotrain certificate" | PowerShell's `>` writes that encoding | It is decoded |
| A silo's backoff grew after 1 s of an outage, which failed `test_reconnection_delays.py` | Its limit was 5% of the outage from the start | The short limit holds for 10 s, and 0.5 s after that |

`tests/unit/net/test_issued_certificates.py` covers the first three.
