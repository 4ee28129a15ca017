# `runs` showed an unconfirmed cancellation like a confirmed one

**Status.** The display is fixed. The release is an open bug if only the servers' agents are down, and a limit if the cancelling machine is cut off.

**Found by.** A lead of the independent test of the agents' fixes, before 0.4.0.

**Symptom.** With both servers' agents down, `cancel` failed as documented. But the run's row was a plain `cancelled` while the bank's other replica trained from step 17 to 900
and the model was released. Other agents then said that the bank had cancelled "after its end", which was false.

**Cause.** Only the command's error had the missing confirmation. The second text took the order of arrival for the order of events.

**Fix.** `reason` says that another machine may continue and release the model, until a server's agent confirms the stop or synchronizes. A restarted agent says so of each
of its party's stops until it has synchronized. The second text now says that the cancellation arrived after the end.

**What remains.** The other replica can still release the model, and `cancel` then has status 2. If the cancelling machine is cut off, no fix exists: for every other node, that
is the same as its loss, after which the run must finish on the other replica. If only the servers' agents are down, the silo could carry the cancellation to the
coordinators. That needs a new durable, replicated halt in the nodes' protocol, and was not tried, so it is an open bug.

**Cost.** None.

**Test.** `test_unconfirmed_cancellation_is_shown_until_it_stops_the_other_replica`, `test_cancellation_that_no_server_confirms_is_an_error`.
`test_cancellation_stops_training_while_only_the_servers_agents_are_down` is expected to fail.
