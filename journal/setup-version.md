# A run keeps the rules that it began with

This entry describes commit 05ad4cc, which was never released. Its paths refer to that commit. The [last section](#what-the-port-changed) says what the product has.

## Problem

6bd944d made category text canonical, and only `predict` knew that older models were trained without
that. A warm start from a 2c5c32f model with upper-case UUIDs and `--steps 0` had the same digest, and an
average precision of 0.57 instead of 0.69. `verify` failed on the healthy run behind that model.

The first idea was to take the hashing from the warm-start file and, for `verify`, from the run's model.
It fails twice. `reference --replay` and a silo with an empty disk have only the log. And a warm start
that 6bd944d began has trained on the canonical hashing, whatever its file says.

## Options

| Option | Result |
|---|---|
| A job key | Changes the job hash, or leaves old runs without it |
| A silo scans with both hashings and offers both digests | Every new run pays for it, and a replay has no key to compare the digests with |
| A flag after each table digest in the roster | Half built and dropped: the loss on shares needed the same mechanism |
| A version in the setup record | Chosen |

Versions 1 and 2 stored no number, but differ in the length of the attempt ID. msgspec's `omit_defaults`
does not shorten an array, so `encode_record` drops the field when it is 0, and old records keep their hashes.

A silo assumes the current version. A coordinator that knows better says so instead of admitting it, and the
silo starts again in the same process. Both coordinators must admit it, so one cannot impose a version. A
finished silo may have no server left, so it tries each version against its stored digest.

## What the fixtures showed

The fixture's listed column has the value `1.5` and the cell `1.50`. 2c5c32f trained that cell as unlisted,
and 6bd944d scored it as listed: the model's flag covered only hashed columns. It now covers both kinds.

## What the port changed

The version in the setup record [reached 0.2.0](bugs/warm-start-category-hashing.md), as part of the `Job` instead of a flag in each signature.
05ad4cc's version 3 is not the released version 3, and its runs are not supported. 0.3.0 writes version 6, and `config/run_rules.py` names each rule that
depends on it. [The compatibility page](../docs/compatibility.md#setup-versions) lists the versions.
