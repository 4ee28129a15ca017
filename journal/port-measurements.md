# The port on separate machines

## Questions

One 32-core host cannot answer these, because its parties share cores, and the emulator's runs varied twofold under load:

1. Does the port reach its ratios to d26514a on every profile, including the private job and `continental`?
2. Does a run finish without an operator when a worker's, a coordinator's, a standby's or a bank's machine is lost for good, by power loss and by a silent partition? What are the gaps, and the rate afterwards?
3. What do HAProxy and a standby cost?

The 14-bank profiles need 22 machines, and two more for the proxies. `continental` needs 68.

## Results

Steps per minute, in the order in which they ran. The machines were not selected. "0.2.0" is d26514a.

| Machines | Profile | Commit | Its rate | 0.2.0 | Median ratio | Required |
|---|---|---|---|---|---|---|
| A | `regional` | 764bdc3 | 233, 258, 246, 274, 228, 299 | 252, 274, 336, 267, 255, 287 | 0.93 | 1.2 |
| A | `regional`, in turn with the last three | e955f4b | 241, 261, 255 | 267, 255, 287 | 0.90 | |
| A | `mixed` | 764bdc3 | 163, 212, 159 | 120, 123, 128 | 1.36 | 1.6 |
| A | `mixed`, Adam | 764bdc3 | 114, 110, 141 | 71, 72, 68 | 1.61 | 1.8 |
| A | `continental` | 764bdc3 | 47, 56, 45, 51, 55 | 39, 38, 38, 39, 40 | 1.33 | 1.3 |
| A | `continental`, in turn with the last two | 13c036a | 66, 50 | 39, 40 | 1.48 | 1.3 |
| B | `regional` | 8221104 | 447, 406, 354 | 384, 359, 359 | 1.13 | 1.2 |
| B | `mixed` | 8221104 | 257, 165, 241 | 127, 126, 126 | 1.91 | 1.6 |
| B | `mixed`, Adam | 8221104 | 197, 197, 192 | 76, 71, 88 | 2.59 | 1.8 |
| B | `continental` | ea55ac8 | 83, 70, 58 | 39, 39, 38 | 1.78 | 1.3 |

docs/performance.md has the other profiles and the gaps. The commits on B and 13c036a have narrow sums. B was started to time them, because the rates of A's last round
of `continental` were lost: the file was not copied before the machines were returned. Two pairs cannot show the gain of narrow sums alone.

**`regional` misses its ratio, and `constrained` is slower (0.92).** The first guess was a regression from membership. But e955f4b, whose data path had made 1.22 times 0.2.0 on
other machines, was as slow on A. There the hypervisor took 30% to 50% of the servers' busy time, and up to 83% for 20 s. The likely cause is that the link meter
takes such jitter for a queue, as it does [on the emulator](link-emulator.md#what-the-port-changed). That is not confirmed on separate machines. The next step is to time
`regional` there without the meter, and then to make the meter ignore delays that do not grow with the bytes sent. `regional`'s roofline is 535.

In the run with power losses, the step time rose smoothly from 0.25 to 1.6 s over 80 s after the last fault, and then recovered without an event. The cause is unknown. It may be the meter, or the host.

**`continental` is not limited by processors.** On A the median server machine was 20% busy and the median 1-core bank 21%, although the busiest bank reached 84%.
On B the servers' sum was complete 0.74 to 1.05 s after an attempt opened, and the silo sum 0.15 to 0.35 s later.

**Every run on B reported a wrong digest, also those of 0.2.0.** Each host generates the synthetic data again, and NumPy's `exp` and `sinh` round differently without AVX-512, which B lacked.
Data generated with AVX-512 disabled, followed by `duotrain reference`, gave B's digest for each of the six jobs. All runs on A matched directly.

**`large-table` first ran at a fifth of `fraud-team`'s rate** (41, 61 and 50 against 233, 263 and 247), although one host had shown no loss. The first guess, page faults in the
calibration of the padded decoding time, was wrong: that commit had no padding. A profile of the banks showed snapshots. Each bank copied its 192 MB state every 12 s, at its own time,
so one of 14 was nearly always copying. On one host the interval is longer than its limit, which disables them. Without snapshots of large tables the rate is that of `fraud-team`,
and a restarted bank replays from the last checkpoint instead.
