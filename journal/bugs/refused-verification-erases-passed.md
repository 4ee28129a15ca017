# A refused verification erased the banks' `passed`

**Found by.** The independent `user` test.

**Symptom.** `verify --distributed` with the wrong `--data-dir` exited with 2, and the audit of the verified run then failed.

**Cause.** To make the banks repeat the replay, the launcher and the agents deleted their results first.

**Fix.** They write a request file instead. The `passed` stands until a new verdict replaces it. [The decision](../stored-verdicts.md) has the
options.

**Cost.** None.

**Test.** `test_refused_repetition_keeps_the_passes`.
