# Three procedures of the runbook did not work as written

**Found by.** The independent `operator` test, which followed each procedure with nodes that were started by hand.

| Symptom | Cause | Fix in the runbook |
|---|---|---|
| A server with a restored identity exited with `lists no certificate` | The one backup that the runbook asked for preceded a rotation, and the runbook forbade `keygen` | Back up after each `keygen`, or rotate the restored identity |
| After a halt for lost steps, a worker stayed in `connecting`, so "start every node" left it with the earlier run table | A coordinator tells only the workers that are connected. One that is replaced while it announces a halt also keeps running | Stop any node that still runs |
| A late bank never got the model | One coordinator had lost its disk, and waited for its standby or for the votes of banks that had exited | Start the standbys too |

The coordinators now [wait for late nodes](node-misses-a-halt.md) after a halt.

**Cost.** None.

**Test.** `tests/cluster/runbooks` follows the procedures, and then verifies and audits each run.
