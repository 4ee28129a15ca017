# What the fixes since 6bd944d cost

Each file in [bugs/](bugs) has the cost of its own fix. This one has the total.

## Speed

Commits 3d0e8dc, 378ce42, 759873f and 91ca1bf each alternated with 6bd944d on an otherwise idle 32-core AMD EPYC virtual machine. These are all the runs, in steps per
minute, and each digest equaled its reference's.

```bash
python benchmarks/main_job.py local WORK --runs 1 --seed 29 --rows 500000 --steps 120
python benchmarks/main_job.py local WORK --runs 1 --seed 29 --rows 500000 --steps 90 --profile fraud-team
```

| Job | 6bd944d | 3d0e8dc | Ratio of the medians |
|---|---|---|---|
| The benchmark job | 781, 784, 802 | 755, 770, 778 | 0.98 |
| `fraud-team` | 512, 558, 574 | 549, 558, 546 | 0.98, within the noise |

| Job | 6bd944d | 378ce42 | Ratio of the medians |
|---|---|---|---|
| The benchmark job | 630, 708, 762 | 687, 757, 748 | 1.06, within the noise |
| `fraud-team` | 409, 547, 529 | 492, 532, 547 | 1.01, within the noise |

The host was busy during the first pair of that series. A job without silo weights or consent is [much slower](loss-on-shares.md#cost).

| Job | 6bd944d | 759873f | Ratio of the medians |
|---|---|---|---|
| The benchmark job | 704, 700, 678 | 698, 697, 662 | 1.00 |
| `fraud-team` | 506, 501, 461 | 507, 519, 477 | 1.01 |
| Seconds for both commands, with the data and the reference | 45.3, 47.3, 48.8 | 51.1, 48.1, 51.9 | 1.08 |

| Job | 6bd944d | 91ca1bf | Ratio of the medians |
|---|---|---|---|
| The benchmark job | 762, 764, 780 | 718, 721, 722 | 0.94 |
| `fraud-team` | 502, 490, 518 | 469, 511, 505 | 1.01, within the noise |
| Seconds for both commands | 42.2, 44.4, 42.8 | 48.9, 46.1, 45.8 | 1.08 |

The benchmark job's commit takes longer after its last payload is stored: by about 4 ms at 3d0e8dc, and 7 ms at 91ca1bf. That is where the exchange of record tags and the
third fsync are. No fix was timed alone. Separate machines were not measured, and there the range checks add a round trip to a bank
before each commit.

## Formats and protocol

| Item | Version | For |
|---|---|---|
| Protocol | 9 | Range checks at banks, compared inputs, record tags, stall reports, the loss on shares, plan reports and own metrics |
| Records | 3 | Both servers' tags, the run's rules, untrained columns, and silo weights in an export |
| Setup | 5 | The same, sub-bins for ranking metrics, the holdout after a departure, and modules' nonlinear backward passes |
| Model file | 3 | The run's rules and untrained columns |
| Evidence | 3 | The directory's ID, the run's setup hash, and the times of the collection and the head |
| Row cache | 6 | The input fixes. It is rebuilt once |
| New files | | `release.v1`, `own-metrics.v1`, `failed-check.v1`, `rewind-approvals.v1`, `rewind-history.v1`, `rewound-releases.v1` and `encrypted-metrics/`. `chain.sqlite` has parity rows |

## Availability

- A job with `cross_entropy` or `validation.interval` needs each bank's `--allow-gradient-sharing`.
- Under `defer`, the first step after the servers reconnect waits if the absent banks could fill a batch.
- After a rewind, a private job's release waits for every bank. A rewind's approval depends on the hosts' clocks for a head that has not halted the run.
- A coordinator with a full disk neither halts nor exits until it has stored a rewound release.
- A warm start with `validation_fraction` gives no holdout to a bank that joins after another has left, and is refused if no bank has one.
- A new run is refused for a module with an in-place bound within 16 of its initial weights, even if training would not reach it.
- A failed range check stops training until every party clears it.
- A node with another consortium or warm-start file is refused, and so are some new jobs and data directories. The
  [changelog](../CHANGELOG.md#upgrading) lists them.

## The fixes since 0c1e8b0

On a quiet machine with 32 AMD EPYC cores, c826ad59 alternated with 0c1e8b0. Every digest was the reference's.

```bash
python benchmarks/main_job.py local WORK --runs 1 --seed 73 --rows 500000 --steps 200
```

| Commit | Steps per minute | Worst | Slowest 1% of commit gaps |
|---|---|---|---|
| 0c1e8b0 | 844, 855, 884, 919 | 844 | 91 to 108 ms |
| c826ad59 | 851, 887, 888, 894 | 851 | 99 to 121 ms |

The rates are equal within the noise. One machine never used narrow sums, so this omits the cost of their removal, which has not been timed between hosts.
