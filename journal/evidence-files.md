# Evidence files

## Problem

The deployment guide ran `audit` on all state directories at once. A bank's directory holds its prepared rows and the model,
so following the guide sent a bank's data to the auditor.

## Options

| Content of a server's file | For | Against |
|---|---|---|
| Only the head hash and the party's own verdict | Constant size | The auditor checks nothing, and cannot find a silo's older head in the chain |
| The record hashes | Hides the row counts | The links cannot be recomputed, so the list is only a claim |
| **The encoded records** | The auditor recomputes every hash and link, and a silo's head authenticates all records before it | Shows the banks' names and row counts, which every party already knows |
| Records and payloads | The auditor checks the payloads too | Masked model state leaves the servers, and the file grows with the model |

Only the third was built. Payloads are checked where they are stored, and the file carries the count and the findings.

The file is JSON and not MessagePack, so that a bank can read what it sends. Its checksum covers the decoded values, so
reformatting keeps it valid. Without one, a damaged fingerprint would silently hide a repeat. It is not signed: a signature
would not make a party's list of fingerprints complete.

State directories and files become the same `NodeEvidence`, so each check exists once.

## Limit

On live directories the audit reads a short chain again before it reports it. A file cannot be read again, and the parties'
clocks cannot order two files, so files from different steps give findings. Those messages name this cause.
