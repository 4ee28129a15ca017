# A bank that had passed exited while it downloaded the chain

**Found by.** The independent `access` test.

**Symptom.** Another bank repeated its replay. A bank that needed over 10 s for the chain exited with 0 at every start, so that replay never began.

**Cause.** The wait for absent servers did not count the download's connection, and the download tried only the orchestrator while that was down.

**Fix.** The connection counts. After 2 s a bank also tries the helper, and a new connection continues after the last record that it has checked.

**Cost.** None.

**Test.** `tests/unit/verification/test_resumption.py`.
