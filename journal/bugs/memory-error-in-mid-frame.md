# A failed allocation in mid-frame left a connection out of step

**Status.** Fixed.

**Found by.** An independent test, as a lead. The sender's case was found while
looking for the same mistake.

**Symptom.** After a `MemoryError` in the frame decoder, the node exited with status 1 and "report
this as a bug", and went on decoding from the wrong position until then. After one in the sender,
the node continued, and the peer took the next message's bytes as the rest of the payload and
delivered it. Both were shown with an injected error on real connections, not with a memory limit.

**Cause.** Neither side closed the connection after part of a frame was lost.

**Fix.** Both abort the connection and raise the error again. A lack of a resource in an event loop
callback gives status 75 and the usual message. SIGSEGV and SIGABRT from native libraries under an
address-space limit are not addressed; a supervisor restarts such a node.

**Cost.** None expected; not measured.

**Test.** `tests/unit/net/test_memory_errors.py`
