# A weighted run of 0.3.0 did not resume from its snapshot

**Status.** Fixed.

**Found by.** An independent test of the fix for [key date formats](key-date-format-in-a-warm-start.md).

**Symptom.** After the upgrade, each bank of a run with `data.weight` and `split_key` exited with `column 'w' has a mean of at most -6.18e+10`. It needed a snapshot,
no hashed column without a `type`, and a fingerprint with its top bit set, which half of all tables have.

**Cause.** A silo loads its snapshot before it knows the run's setup version, and assumes the newest. The key's format hash moved the weight totals by one word,
so the fingerprint was decoded as the weight sum. Every other decoder of the setup sum checks its size first.

**Fix.** `decode_weight_totals` ignores a sum of another size. The silo decodes it again once it has the run's version.

**Cost.** None.

**Test.** `test_snapshot_of_setup_version_6_loads_before_the_silo_knows_that_version`.
