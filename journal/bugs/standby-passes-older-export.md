# A standby's model can be older than its step

**Status.** Not a bug.

**Found by.** A lead of an independent test, in which a standby lacked the export of step 25 until that of step 50.

**Symptom.** Not reproduced. A standby was killed, paused and reconnected during three runs with `export_interval` 25,
and with `checkpoint_interval` 8, 25 and 60. It had the newest export in all 28 comparisons after it had caught up.

**Cause.** The probable cause is intended: a replay [writes only the chain's newest export](restart-regresses-model.md).
A standby that replays from step 24 while the chain has export 50 passes step 25 without writing it.

**Fix.** None.

**Cost.** None.

**Test.** `observe_position` in `tests/simulation/outputs.py` requires the newest release of every silo that has reached
its record.
