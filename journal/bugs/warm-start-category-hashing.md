# A warm start and a replay changed the hashing of a 2c5c32f model

**Status.** Fixed.

**Found by.** A review of 6bd944d, with upper-case UUIDs in a hashed column.

**Symptom.** A warm start with `--steps 0` had the file's digest, and an average precision of 0.57 instead of 0.69.
`verify` failed on the healthy run behind that file.

**Cause.** 6bd944d made category text canonical, and only `predict` knew that older models were trained without that.

**Fix.** The setup record has a version, as [designed earlier](../setup-version.md), and model format 3 stores it
with a category version. The earlier design passed a flag through a dozen signatures, and any caller that omitted it got
the newest rules. Here both versions are part of the `Job`, which every reader and child process already receives. They are
no key of the job file and are not hashed.

A silo scans before it can ask the servers, and a newer version may refuse a cell that its run accepted. So it tries the
earlier versions after a refusal, and reports the refusal if the servers name the refusing version.

**Cost.** Model format 3, which 6bd944d refuses, and one more message type. A silo of an older run with categorical columns
scans its files twice, once per cache. An invalid file with categorical columns is read up to three times before its error.
Not timed.

**Test.** `tests/cluster/compatibility/test_category_hashing.py` and `tests/unit/silo/test_setup_version.py`.
