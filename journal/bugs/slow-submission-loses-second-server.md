# `submit` of a large sweep failed on a slow link

**Status.** Fixed.

**Found by.** [The further cases of the agents' finds](../agents-elsewhere.md), before 0.4.0.

**Symptom.** At 4 Mbit/s, a sweep of 16 MB reached the first server. After 53 s, `submit` failed with `the connection was closed` for the second.

**Cause.** It opens both connections first, and the second server closed its silent one after 30 s.

**Fix.** A connection that has waited for over 10 s is opened again.

**Cost.** None.

**Test.** `test_second_server_gets_a_sweep_whose_upload_exceeds_the_idle_timeout`.
