# `audit` rejected two parties with the same host name and layout

**Found by.** The independent `operator` test.

**Symptom.** Two banks that deployed one image got a `signature` finding without a remedy.

**Cause.** `directory_id` hashes the host name, path and inode, and a collision counted as forgery.

**Fix.** It is compared only within a party, so another party's value has no effect, and the check is gone.

**Cost.** None.

**Test.** `test_parties_may_have_equal_hosts_and_paths`.
