# A test of the kernel's pacing failed on an idle machine

**Status.** Fixed. The product was right.

**Found by.** A run of all tests.

**Symptom.** `test_share_of_a_burst_is_paced_by_the_kernel_until_the_next_bulk_message` saw the first message's pacing rate after it had sent a second message.

**Cause.** The rate ends when the next bulk message is written. If the first arrives early, the link is still reserved for it, and the scheduler queues the second.

**Fix.** The test receives the second message before it checks the rate.
