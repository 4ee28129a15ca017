# A silo that was started by hand failed after its agent's cache was deleted

**Status.** Fixed.

**Found by.** [The further cases of the agents' finds](../agents-elsewhere.md), before 0.4.0.

**Symptom.** `silo` and `check` on a run's directory exited with `cannot write the prepared data (File exists)`.

**Cause.** The directory's `cache` is a link into the agent's cache, and only the agent created the link's target.

**Fix.** `fetch_run_tables`, which both call first, creates the target of a relative link. An absolute one may point to a disk that is not mounted.

**Cost.** None.

**Test.** `test_silo_starts_without_its_agent_after_the_cache_is_deleted`.
