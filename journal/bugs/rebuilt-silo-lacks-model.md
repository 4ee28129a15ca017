# A rebuilt, deferred or standby silo missed the newest release

**Status.** Fixed.

**Found by.** Three independent tests.

**Symptom.** A silo that caught up through a later checkpoint had no model, or an older one, until the next
export.

**Cause.** An export held only the server weights, and the silo weights of its step were pruned.

**Fix.** An export's payload begins with the silo weights, which its one participant shares and every current
silo compares with its own. A silo that lacks the newest export requests it, with the validation before it.
Retaining the earlier checkpoint and steps was rejected: existing chains lack those payloads, and the servers
would report them as lost. For the same reason, an export that release 0.1.0 wrote for a job with silo weights
still cannot be rebuilt once a checkpoint follows it.

**Cost.** One more word per silo parameter in an export's payload. `Subscribe` has a new field.

**Test.**
`tests/cluster/releases/test_released_model.py::test_emptied_silo_gets_the_release_before_the_pruned_checkpoint`
