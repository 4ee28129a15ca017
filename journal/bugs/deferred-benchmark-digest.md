# `emulated_job.py` reported a wrong digest under `defer`

**Status.** Fixed.

**Found by.** The measurements of 0c1e8b0.

**Symptom.** A correct run with deferred rows ended with WRONG DIGEST.

**Cause.** The expected digest came from the plans of `wait`.

**Fix.** Under `defer`, the reference replays the orchestrator's log after each run.

**Cost.** One reference run per timed run.

**Test.** None in the suite, because the script needs network namespaces.
