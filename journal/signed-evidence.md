# Signed evidence, and the audit of a model file

## Problem

Evidence of version 3 had a checksum and no signature, and named no model. A passing audit therefore said nothing about the file
that a bank deploys, and it passed after a server had corrupted the model. A verification run gives each bank a signed result, but
nothing compared the banks' results.

## Decisions

**Each node is signed, not the file.** `evidence --run-dir` writes all parties' nodes into one file, and each keeps its own signer.
The top-level layout stays, so scripts that read `nodes` still work. `commit` may not import `net` or `verification`, so it stores the
statement as an opaque mapping, and the new package `audit` interprets it.

**Which key signs.**

| Option | Result |
|---|---|
| A required `--identity` | Breaks the documented command of 0.2.0 |
| An optional `--identity` | That command would stay unsigned |
| The identity's path in the node's status file, like the consortium file's | Chosen. It also serves agents, whose users never type that path |
| The one key that the node's consortium file pins | An agent keeps a finished run's file, so after a rotation the auditor's file may not list that key |
| Every key of the identity | Chosen. The signed certificate list also vouches for a verification result that a rotated key signed |

**Whom the auditor trusts.** Only its own consortium file. Certificates in the evidence show that a file is intact and nothing more.
`./consortium.toml` is no default, although other commands have it, because an unrelated file would fail an audit that passed before.
With `--consortium` an unsigned file is a finding; otherwise removing the signatures would bypass the check.

The evidence names the party's consortium file by its hash, and the audit does not compare these: rotations, addresses and agents' slots make
honest files differ. The pinned keys and the roster in the setup record bind the evidence to the consortium.

**How a model file is checked.** The digest covers only the weights, and a changed mean or column order changes the scores. So
safetensors files are compared by a hash of the weights, the job, the rules and the statistics. A hash of the file would reject the export of an
older format. For ONNX:

| Option | Result |
|---|---|
| The `model_digest` property | Anyone can write it. The test flips one bit of a weight, and the property stays |
| Hash the initializers | Misses a changed operator or constant |
| The auditor rebuilds the graph | It needs the model, PyTorch and the module's code |
| The bank builds the export and signs its SHA-256 | Chosen. Two processes gave equal bytes for a categorical job and for a PyTorch module. The cost: an export of another release does not match |

With the main job's model, 4 banks and 12 steps, `evidence --run-dir` took 2.8 s and `audit --model` 1.0 s, once each on a busy machine.

**What fails an audit.** A private job cannot be verified without consent, so a run without any verification passes, as "not verified";
`--require-verification` changes that. Counting only `failed` would let a server hide a deviation by stalling, so `incomplete` is a finding too,
and so is a bank without a result once another has one. A bank whose file is not at hand is no finding, as before, but prevents "verified".
The banks are those of the setup record, or else of the consortium file, and never only those that a result lists.

## What failed

- The first version compared the banks' heads and digests only if their signatures were authenticated. Without `--consortium`, a result for another
  digest then passed. A test with one differing field per case found it.
- The tampering tests copy state directories, which breaks the relative path of the identity. They pass `--identity`, as the warning says.
- In the first screenshot of the report, the conclusion did not name the model that it was about, and the data profile came before the metrics.
- The test of a server's false end of a verification hung once under load. The first bank's exit ended the attempt before the second got the message, so that
  bank waited, correctly. The test now waits for the first exit.
