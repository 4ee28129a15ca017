# A link that fell to 10 Mbit/s stopped training for up to 17 s

**Status.** Fixed. The longest gap is now 2.6 to 5.5 s, because the bank still deals for two more steps.

**Found by.** An independent test.

**Symptom.** Under CUBIC, commit gaps reached 8 to 17 s, and 3 of 6 runs had an abort.

**Cause.** The link's full queue dropped the meter's timestamps, so the bank kept sending unpaced. One connection's retransmissions were then dropped until the heartbeat timeout.

**Fix.** The bank takes the rate from the bytes that TCP acknowledges, and holds new messages behind the kernel's backlog. [The design's entry](../link-fall.md) has the runs and the failed attempts.

**Cost.** About 1% of the processor time on fast links.

**Test.** `test_upload_is_paced_one_step_after_a_fast_link_falls_to_10_mbit`, whose modelled link now reports acknowledgements, and `tests/unit/net/test_overload_detector.py`.
