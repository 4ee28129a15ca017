# Long runs at the limits

## Questions

A billion rows take 61,000 steps, but no run of 60 banks had passed about 3,200, and none of 1,000 banks about 100.

1. Do 1,000 banks under `defer` train for 30 minutes with pauses, without the unexplained [stall of 25 s](top-ups.md), and with flat memory? That needs a whole machine without other load.
2. Does `continental` with standbys and `defer` keep its promises for 45 minutes, while banks pause and crash, links lose packets under CUBIC, and each kind of server machine loses its power?
   Real power loss, and 60 banks with their own links, need separate machines.
3. Does the recorded history of 1,000 banks pass the checker? Its recorders need more cores than one machine has left.
4. Does the whole main job give the reference's digest with standbys, while machines lose their power?
5. Do [the owners as collectors](bugs/two-connections-with-cubic-and-loss.md) restore the rate under CUBIC with loss? The emulator is too late on a loaded machine.
6. How far is the benchmark job from float64 after its whole epoch? Each seed needs 30 GB for its rows, and a machine for half an hour.

[The run of 100,000 steps](hundred-thousand-steps.md) has its own entry. The separate machines ran dc9e4fcf, and had the links of [Performance](../docs/performance.md#separate-machines).

## 800 banks on one machine

**1,000 banks did not fit in the machine's 64 GB**, which showed [a bug of the memory check](bugs/memory-check-omits-the-silo-count.md). Disabling huge pages did not help, and the machine made almost no use of a swap file. So the run had 800, on 71c545b1:

```sh
python benchmarks/stragglers.py local WORK --profile many-silos --silos 800 --rows 250000 \
    --whole-run --remedies defer --faults every --steps 4200 --seed 131
```

It made 145 steps per minute for 29 minutes, and 142 to 151 in each tenth, with 1,794 aborts. It had the replay's digest, full batches and no debt. The checker did not record it.
The median gap was 0.40 s, and the slowest 1% over 0.63 s.

Nine steps waited for a paused bank, for up to 3.1 s. Each had an abort, and another in the 2 s before it. So its first plan already lacked a paused bank, and its retry used the second deferred plan. The 25 s stall did not recur.

| Anonymous MB at step | 523 | 2,078 | 4,176 |
|---|---|---|---|
| Orchestrator | 188 | 189 | 189 |
| The median bank | 65.3 | 65.6 | 66.0 |
| The largest worker | 84 | 103 | 120 |

**Wrong guess: worker 0 leaks.** It owns the only shard, so each bank that deals connects to it, and stays. It had 115, 360 and 650 descriptors at 67, 85 and 111 MiB, which is 85 KB for each. The bank count bounds that. The other workers were flat.

## 1,000 banks on separate machines

The checker ran 12 machines of 8 cores with 83 or 84 banks each, and 2 machines with 6 workers per server. Each bank had a fault once in 10 minutes: 4,046 pauses of 2 s, and 412 kills.

The rate fell from 60 steps per minute to 35, and then to 17. The hosts withheld 4 of the 8 cores of the helper's machine from about minute 14, and 5 of the orchestrator's from minute 30. The nodes' own processor time fell with the rate.
The run was therefore ended with `--steps 1600`, after 44 minutes. All banks had the replay's digest.

| Check | Result |
|---|---|
| 25 checks, with `memory_growth` and three of the four timing checks | Passed. No process lived for the 2,000 steps that `memory_growth` needs, so that check shows nothing. The orchestrator stayed at 295 MiB from minute 13 to its restart in minute 29 |
| `failover` | **Failed** for two gaps of 5.3 and 6.4 s, while the orchestrator lacked 5 cores and a usual step took 3 s |
| `material` | **Not run in full.** Only the hosts' main records were copied, and not their `nodes` directories. The 84 banks of one remaining host had 986,694 fingerprints without a repeat |

90 gaps exceeded 4.5 s. In 87, the helper's recorded file had both deferred plans of the step, so the step waited by design. Six of those also had [refused plans](bugs/refused-plans-stall-a-step.md), a bug that gave the longest gap, 32.7 s.
The restart of both coordinators for `--steps` took 30.6 s.
The earlier stall of 25 s began before any pause, so this does not explain it.

The checker itself needed over 7 minutes for a third of this record. It now indexes its entries.

## Sixty banks

[Performance](../docs/performance.md#sixty-banks-under-faults) has the figures. Server machines lost their power seven times: each server's active coordinator, its standby, and a machine with only workers. So did five banks.
The 40 slow links lost 0.1% of their packets for nine minutes. Four of those banks had packets of 1,500 bytes, and for 90 s a loss of 1%, after which theirs ended. The run was ended at step 2,700 of 3,800, so it does not show the last repayments.

22 checks passed, among them the digests of all four coordinators' replays, `durability`, `randomness` and `memory_growth`. `material` lacked its files, as above. The five largest banks had 2,571,014 fingerprints without a repeat.

**All four timing checks failed.** The loss was not entered as a `note`.

| Check | Violations | When |
|---|---|---|
| `late_parties` | 6, of 3.2 to 4.5 s against 3 | All during the loss, when a step took 2 to 6 s |
| `failover` | 3, of 5.1 to 8.7 s | All during the loss |
| `recovery_time` | 15, of up to 5.8 s against 2 | Seven of the first eight during the loss. The others were not listed |
| `healthy_deferrals` | 5 | One bank after the loss of the helper's standby machine, and four in the step after the orchestrator's returned. **Not traced** |

The limits of the first two checks assume the run's usual step, while the timeouts follow the recent steps. In the policy's simulation with steps of 2 s, a paused bank was named after 2.6 to 3.9 s,
and a failover's gap was 3.4 to 4.8 s. With steps of 3 s, those were 4.3 to 6.7 s and 5.2 to 7.3 s. So the violations fit the documented timeouts, and the [known cost of a pause](bugs/failover-exceeds-its-limits.md) of 2 to 4 steps.
So do the two `failover` gaps of 1,000 banks, at about two steps.

A restart needs a whole step without material in advance, so no run with steps of 2 s can meet `recovery_time`. That is the known issue of loaded machines, whose test misses the target with steps of 0.61 s. This run's median was 0.85 s.
The deferrals were [not reproduced](bugs/isolated-orchestrator-defers-a-bank.md), and are a known issue too.

23 gaps exceeded 4.3 s. In 17, the step had used both deferred plans. Four of the others were during the loss of 1%, and two were takeovers.
Without loss or any fault, four gaps were 2.0 to 3.4 s. In each, a host withheld 1.3 to 1.9 s from every core of one machine.

## The whole main job

It gave the reference's digest, 2d40ead2, at all 14 banks. [Performance](../docs/performance.md#lost-machines) has the gaps. It made 270 steps per minute, with a median step of 202 ms.
The [run without standbys or faults](where-the-time-goes.md) made 302 on other machines, so the difference is not their measured cost.

The takeover of the orchestrator took 1.6 s, against 1.73 for [0.3.0](rates-of-0.3.0.md#lost-machines). One gap of 1.8 s had no fault. The hosts then withheld about 40% of two server machines.

## The whole epoch against float64

With 60 million rows, the weights of seeds 7, 8 and 9 ended 7.1e-3, 6.2e-3 and 8.4e-3 from float64's, which is about 50 times their distance after 1,000 steps on a smaller table.
[Numerics](../docs/numerics.md#distance-from-floating-point) has the commands. The oracle was NumPy on the rounded features, because PyTorch's oracle holds all rows in memory. No float32 control ran, and the job has no validation rows, so no metric was compared.

The float64 run took 44 minutes with one BLAS thread, and about 15 with `OPENBLAS_NUM_THREADS=6`.
