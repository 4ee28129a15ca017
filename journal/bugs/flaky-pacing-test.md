# A test of the kernel's pacing failed on an idle machine

**Status.** Fixed. The product was right.

**Found by.** A run of all tests.

**Symptom.** `test_share_of_a_burst_is_paced_by_the_kernel_until_the_next_bulk_message` saw the first message's pacing rate after it had sent a second message.

**Cause.** A bulk message ends the pacing only if the sender counts no unsent bytes, and the test did not wait for that.

**Fix.** The test waits for that count to reach 0. Receiving the second message first was a wrong guess: 2 of 15 runs still failed.
