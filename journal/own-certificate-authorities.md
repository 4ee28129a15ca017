# Certificates from a party's own CA

## Problem

In 0.2.0, `consortium` and `check` accepted a certificate that a CA had issued, and the servers then called it unknown.
The pins are OpenSSL's trust store, and by default a chain must end at a self-signed certificate in that store.

## Options

| Option | Assessment |
|---|---|
| List each party's CA in the consortium file | Not built. A bank's CA certifies many machines, so it needs name rules too, and an expired intermediate would stop a run |
| A verification callback that compares bytes | Not built. It moves the validity check into Python, and CFFI callbacks need writable, executable memory |
| `X509_V_FLAG_PARTIAL_CHAIN` | Chosen. The leaf is the trust anchor, and neither the file format nor the handshake changes |

The store's purpose is "any", because a server is also a client of the other server, while a CA's profile may grant only one usage.
A CA may also replace the subject, so `consortium` takes `NAME=FILE`.

`keygen --csr` creates a complete, self-signed identity, and the issued certificate is one more rotation of it. So no
identity is ever in a pending state. tests/unit/net/test_issued_certificates.py covers renewals with an equal subject and unpinned siblings.
