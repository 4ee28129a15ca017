# Half-open connections to a restarted process lasted 6 s

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** If the clients of a restarted coordinator or worker got no reset, the next commit took 5.3 to 6.0 s.

**Cause.** Only the accepting side replaced a half-open connection. A client waited for the heartbeat timeout.

**Fix.** A client that misses a heartbeat (2.5 s of silence) opens a second connection, and ends the first if the
greeting has another process nonce. A paused process keeps its connections. The same script then took 1.44 and 1.66 s
from the restarted node being ready. A check after 1 s would cost a handshake in every heartbeat interval of every idle
connection.

**Cost.** One handshake per silence. The greeting has a nonce.

**Test.** `tests/unit/net/test_restarted_listener.py`.
