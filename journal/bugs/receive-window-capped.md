# Linux 6.1 limited each outbound connection's receive window to 2 MiB

**Status.** Fixed.

**Found by.** The independent `assumptions` test.

**Symptom.** The SYN had window scale 5, which allows 210 Mbit/s at 80 ms.

**Cause.** `SO_RCVLOWAT` was set before `connect`. That kernel then clamps the window, and derives the scale from the clamp.

**Fix.** It is set after `connect`, as for an accepted socket. The fix was checked against the finder's emulation, not on a real 6.1 kernel.

**Test.** `tests/unit/net/test_sockets.py::test_receive_buffer_grows_only_after_the_syn`.
