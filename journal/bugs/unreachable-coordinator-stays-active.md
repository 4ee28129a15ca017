# A coordinator that a party could not reach stayed active

**Status.** Fixed after 0c1e8b0.

**Found by.** A review of the [election rules](../election-rules.md).

**Symptom.** With only the link between the two active coordinators cut, or that of a bank to one, training waited for an operator although a standby had a working link.

**Cause.** Only the link between a server's two coordinators was watched.

**Fix.** Each party already keeps a role connection to both coordinators, so the standby tells the active one which parties it has. If those are a strict superset of its own for 5 s without a commit,
the active one behaves for 3 s as with a full disk. No rule of the election changes: the model already lets a coordinator lose its link and send no request.

Handing over after every long stall would need no message, but would alternate for as long as a party is down. With a strict superset, the new coordinator has no reason to hand back.

**Second fix.** The handover [needed votes](handover-repeats-without-votes.md), and now uses the next link instead.

**Cost.** One message when the standby's parties change, and an idle connection from each of the orchestrator's coordinators to a helper without a standby. A deviating party can cause a takeover, which costs no step.
On real processes, a bank that restarted with a wrong port for the active helper delayed the next 40 steps to 8.8 s, in one run.

**What remains.** Parties count by name. So the operator still decides if each coordinator misses another party, or if only one of a server's workers is cut off.

**Test.** `tests/simulation/test_handover.py`.
