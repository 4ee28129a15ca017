# A coordinator waited without limit for a node that had exited

**Status.** Fixed.

**Found by.** A review of the journal and of the documented limits.

**Symptom.** If a worker's or the helper's acknowledgement of the end was lost and its sender
exited, or if that node never returned, the coordinator stayed in `finishing` forever.

**Cause.** The process that had committed the export awaited these acknowledgements without a
timeout.

**Fix.** It awaits them for `--rejoin-timeout` and then `--linger`, as a restarted coordinator did.
It then logs the nodes that did not acknowledge and exits with 0.

**Cost.** A server process that is down for longer, 70 s by default, no longer learns the end. It
then needs SIGTERM; see node-misses-the-end.md. Every bank has the model by then. The test of the
wait now passes a `--rejoin-timeout`, which its harness sets to 0.

**Test.**
`tests/cluster/faults/test_run_end.py::test_run_ends_without_a_server_process_after_the_rejoin_timeout`
