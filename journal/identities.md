# Identities and the consortium file

## Problem

Up to 1,002 organizations must authenticate each other with no shared secret and no common certificate authority. A
certificate must be replaceable without losing a run, and each of 1,000 silo processes on one machine reads a file
that lists all of them. Figures are single runs on a shared AMD EPYC virtual machine.

## Pinned self-signed certificates

Each party creates a P-256 key and a certificate that cannot sign others. The consortium file lists the certificates
under the party's name and role. OpenSSL verifies a peer against those certificates, and the endpoint then looks up the
exact DER bytes to get the name and role. No host name is involved, so the bind address, the advertised address and
the identity are independent.

The alternative was to accept any certificate in TLS and compare it afterwards. The listener could then name the party
whose certificate has expired, but strangers would reach the frame decoder. With verification in TLS, the listener
reports the client's IP address and the cause, and the client derives the same cause from the TLS alert.

## Rotation

Overwriting the key would lock out a node that restarts before every party has the new certificate. So rotation adds
`key-N.pem`, a party may have several certificates in the consortium file, and a node uses its newest one that its own
copy of the file lists. The safe order is: rotate; the other parties add the certificate and restart; the owner adds it
and restarts; everyone removes the old one. The storage key is in a separate file that rotation never touches.

## Cost with 1,000 silos

| Step | Time |
|---|---|
| `tomllib` on the file as `tomli-w` writes it, with escaped strings | 85 ms |
| `tomllib` on the file with certificates as literal strings (chosen) | 25 ms |
| `load_consortium` with validation, which parses no certificate | 37 ms |
| A silo's endpoint, which parses only the servers' certificates | 4 ms |
| A listener's endpoint, which parses all 1,003 | 47 to 59 ms |
| 1,002 certificates in a standard library `SSLContext`, for comparison | 216 ms |

Only `net/identities/certificates.py` imports `cryptography.x509`, and running nodes do not import that module; a test checks it.
