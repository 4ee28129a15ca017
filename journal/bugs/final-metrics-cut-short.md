# `local` stopped a large bank before its final metrics

**Found by.** An independent check, with 1.35 million validation rows at one bank. The bug was never released.

**Symptom.** The bank's `own` metrics stayed estimates, and its rows were not checked against the margin. No message said so.

**Cause.** The orchestrator exits after `--linger` (10 s) without progress, and `local` then stops every node. Scoring took longer,
and did not count as progress.

**Fix.** The silo sends a Pong after each chunk, which the orchestrator counts as progress. The same run now has exact metrics.
We did not make `local` wait for every silo's exit, because a silo that missed Finish might never exit.

**Test.** `tests/simulation/test_final_scoring.py`.
