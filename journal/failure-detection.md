# Telling a busy process from a dead one

## Problem

A job within the documented limits (two banks, silo layer 4,000, server layers 4096-1, batch 256, `taskset` to 4 cores)
aborted step 1 again and again as "disconnected". A log of the gaps between heartbeat ticks showed the cause: computations
blocked event loops for up to 8.3 s, and the loop sent the heartbeats, whose timeout is 6 s.

There was a second cause. A heartbeat was due after 8 ticks, so a loop that ran only once a second sent one every 8 s.

## Options

| Option | Verdict |
|---|---|
| A longer timeout, or one scaled to the job | Every partition costs that much, and a slower machine exceeds any bound |
| Move each computation to a thread, or cut it into pieces | It fixes today's call sites only, and adds a handoff to each small task |
| TCP keepalive | The kernel also answers for a stopped or deadlocked process |
| A thread that always sends the heartbeats | A deadlocked process would stay connected. With 1,000 connections it contends for the GIL all the time |
| **A thread that sends them only while the loop is late and the process uses CPU time** | Chosen |

Once a second the send thread counts the loop's missed ticks, and sends the heartbeats that those would have sent. It does so
only if the other threads used 1% of a core, and for at most 10 minutes without a tick. So a stopped process, a deadlock and a
partition time out after 6 s as before, and an infinite loop after 10 minutes. Each TLS session got a lock for this. A native
call that holds the GIL for more than about 3 s would still silence the process; the kernels release it.

## Result

The released code with only `net/` replaced, side by side with the released code, on a loaded machine:

| | Outcome |
|---|---|
| Released | Step 1 had not committed after 150 s, with 11 aborts. An earlier run had 10 in 100 s |
| With the send thread | All 3 steps committed, with no abort |

A wrong guess: the first comparison ran on the new sharded data path, and passed with the thread's heartbeats turned off too,
so it showed nothing. `tests/unit/net/test_busy_process.py` therefore blocks a worker for 8 s itself, and fails without them.

## One detector for unresponsive peers

The coordinators' links counted ticks without any byte, and the silos' probes timed messages. `runtime/ping_detector.py`
replaces both, with two sets of limits in `net/liveness.py`. Any input except a heartbeat is an answer. The coordinators had
accepted heartbeats, which would now have cleared a busy worker from `status` every 2 s. The silos had accepted only whole
messages, so a long fragmented message would have looked like a stall.

The heartbeat timeout stays a separate check in `net/heartbeats.py`, on the same file of limits. It must also cover handshakes
and lingering sockets, which carry no Ping, and it asks another question: whether the process exists, not whether it answers.
