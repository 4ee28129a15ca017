# A replicated bank on a slow uplink was late while it dealt for the sub-bins

**Status.** Fixed. It showed with [sub-bins](metric-tolerance.md), before their release.

**Found by.** An independent test.

**Symptom.** With 6.4 Mbit/s at both replicas of the dealer, a run with two validations had 17 aborts with the reason `late` and took 132 s.
Each retry moved to the other replica and repeated the upload.

**Cause.** The silo's ping to the worker queued behind 7.8 MB of material, and a parameter task sends its dealer no reply. So the
connection counted as stalled.

**Fix.** A worker answers each message of any parameter task's input-independent material with a `Pong`. With every bank replicated and
at 6.4 or 4 Mbit/s, the same job then had no abort.

**Cost.** One small message per 256 KiB or more of such material.

**Test.** `test_worker_replies_while_a_dealer_uploads_sub_bin_material`.
