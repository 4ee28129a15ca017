# Encrypted identities

## Problem

In 0.2.0, `check` accepted a key with a passphrase, because it never loaded the key, and `silo` then said to restore a backup.
The storage key could not be encrypted at all.

## Options

| Question | Option | Assessment |
|---|---|---|
| What the passphrase encrypts | Each file | Not built. A change of the passphrase would not be atomic, and the PKCS #8 encryption of `cryptography` has a cheap key derivation, against which guesses could be tested |
| | The storage key, from which the TLS keys' password derives | Chosen. One file changes, and a running node reads a new key without the passphrase |
| Where it comes from | An option of every command | Not built. Each new command and child process would have to pass it on |
| | A file that the environment names | Chosen. `load_identity` finds it, and the environment holds no secret |

scrypt (N = 2^15, r = 8, p = 3) took 368 ms, once per process. N = 2^17 would need 128 MiB in each child process.
A key that another tool encrypted is opened with the passphrase itself. AES-GCM cannot distinguish a damaged ciphertext from a wrong passphrase.
