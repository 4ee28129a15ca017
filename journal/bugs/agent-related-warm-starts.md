# Agents approved two warm starts that differ by one gradient

**Status.** Fixed.

**Found by.** The independent `secrecy` and `agents` tests.

**Symptom.** Two private runs from one model, with different seeds and 1,000 and 1,001 steps, gave a fraud row with a cosine of 0.997. A
sweep of a frozen module kept one seed, and a lowered `max_private_runs` failed an approved run for good.

**Cause.** Only a seed related two runs, `submit` counted every job with a module as not private, and the check for withheld approvals used
today's limit.

**Fix.** Runs are also related by their starting model, and by their dataset if either is a warm start. The starting model alone is not
enough: with a tiny rate, a run's output is nearly its input, under another digest. An approval stores its limit, and an approved amendment
resolves a conflict.

**Cost.** A private warm start on an earlier private run's dataset needs manual approval.

**Test.** `tests/unit/agent/test_related_runs.py`.
