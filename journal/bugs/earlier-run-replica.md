# A replica of an earlier run halted the next run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A spare replica with an earlier run's data and state directory made every node exit with a false
report of lost records.

**Cause.** The coordinator checked the replica's head before its table digest, which shows that the head is
from another run.

**Fix.** Once the setup record exists, the digest is compared first, and only the replica exits. Before that
record, or with equal data, such a head cannot be told from a loss at both servers, which must halt the run.
That error now names the replica and this cause.

**Cost.** None.

**Test.** `tests/cluster/admission/test_shared_inputs.py::test_replica_of_an_earlier_run_does_not_halt_the_next_run`.
