# The run waited forever if the orchestrator's workers disagreed on the hosts

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One of the orchestrator's workers was restarted with another name for a helper worker's address. Nothing
committed, nothing was refused, and the status named a healthy worker of the helper.

**Cause.** After [the earlier fix](worker-move-halts-run.md), a helper's worker required every peer if the
orchestrator's worker of its own index did. Another one, whose file had a single host, never connected to it.

**Fix.** A worker reports whether it has every peer, and whether its own peer is unbalanced. The coordinator requires
every link only if no peer is, which is also when an attempt can have weights. Never requiring those links at the helper
would be simpler, but an attempt could then start before one is accepted, and a partition's helper end would go unnamed.

**Cost.** Two fields in `WorkerState`.

**Test.**
`tests/cluster/admission/test_shared_inputs.py::test_parties_may_disagree_on_which_workers_share_a_host[orchestrator/worker-1]`
