# A host's limits gave internal errors or silent waits

**Status.** Fixed.

**Found by.** An independent test of operating environments.

**Symptom.** `check` crashed in a Latin-1 locale. Without file locks, `check` passed and `local` reported an
internal error. With 24 open files, `local` waited forever. A silo never logged that a server's name does not
resolve, and no node warned of an expiring certificate.

**Cause.** Nothing checked these conditions, and the reconnection loop discarded its errors.

**Fix.** Standard output escapes what the locale lacks. `check` and `local` test the locks and the limit on
open files, and a server's process tests that limit too. Nodes log an unresolved name once, and warn daily
from 30 days before a certificate expires.

**Cost.** A server's process does not start below 48 descriptors, plus one per silo and three per worker.

**Test.** `tests/unit/cli/test_host_limits.py`.
