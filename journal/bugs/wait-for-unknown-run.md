# `api.wait_for_runs` waited for ever for an unknown ID

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** A mistyped ID never returned.

**Cause.** A missing run counted as open.

**Fix.** It is an error after 40 s, if the agent is connected to both servers' agents.

**Cost.** None.

**Test.** `test_waiting_for_an_unknown_run_is_an_error`.
