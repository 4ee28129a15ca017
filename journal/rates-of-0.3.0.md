# The rates of release 0.3.0

These are the pairs that release 0.3.0 was judged by. Its sums between hosts had 48 to 55 bits. [Performance](../docs/performance.md#separate-machines) defines the profiles.

## Separate machines

The data was 500,000 rows with `--seed 53`. `regional` ran 150 steps, `mixed` 60, `continental` 100, `constrained` 40, `intercontinental` 14 and `distant` 22.
Adam is `--profile fraud-team`, with about 100,000 embedding parameters, for 100 steps. Private is `model.silo = []`, for 300 steps.
Commit 351bef1 alternated with release 0.2.0, on machines that were not selected.

| Profile | 351bef1 | 0.2.0 | Ratios | Median |
|---|---|---|---|---|
| `continental` | 100, 106, 101 | 39, 39, 37 | 2.55, 2.72, 2.73 | **2.72** |
| `mixed` | 282, 276, 284 | 126, 126, 128 | 2.25, 2.19, 2.22 | **2.22** |
| `mixed`, Adam | 204, 204, 214 | 82, 93, 93 | 2.48, 2.19, 2.31 | **2.31** |
| `regional` | 494, 382, 397, 350, 399 | 351, 329, 332, 335, 383 | 1.41, 1.16, 1.19, 1.04, 1.04 | **1.16** |
| `regional`, private | 540, 536, 716 | 32, 29, 39 | 16.9, 18.5, 18.4 | **18.4** |
| `distant` | 80, 82, 75 | 44, 43, 43 | 1.84, 1.92, 1.74 | **1.84** |
| `constrained` | 110, 128, 123, 125, 131, 125, 131 | 130, 123, 127, 128, 124, 123, 121 | 0.85, 1.04, 0.97, 0.98, 1.05, 1.02, 1.09 | **1.02** |
| `intercontinental` (99aeb3e) | 58, 65, 59 | 57, 61, 70 | 1.02, 1.07, 0.85 | **1.02** |
| `continental`, private (99aeb3e) | 258, 264, 226 | | | |

To save time, 0.2.0 ran only 25 steps of `continental` and 12 of the private job. On `distant`, 70 of the 80 ms were in the banks' upload direction.

At 101 steps per minute, a billion rows would take 10.1 hours, so **they do not fit a night of 8**. On noisier machines, whose hypervisors withheld up to 2.7 cores of a server machine,
the slightly earlier commit 7ea48b4 made 72 to 82 on `continental`, against 35 in one run of 0.2.0.

## One machine

Commit 0f2cb60 alternated with release 0.2.0 on 32 Zen 3 cores without AVX-512, each with its own copy of the script:

```bash
python benchmarks/main_job.py local WORK --runs 1 --seed 61 --rows 500000 --steps 120
```

| Job | Steps | 0f2cb60 | 0.2.0 | Ratios | Median |
|---|---|---|---|---|---|
| The benchmark job | 120 | 879, 803, 862, 882 | 583, 754, 755, 780 | 1.51, 1.07, 1.14, 1.13 | **1.14** |
| `--profile fraud-team`: Adam and embeddings | 90 | 569, 571, 596, 622 | 444, 516, 535, 554 | 1.28, 1.11, 1.11, 1.12 | **1.12** |
| `--profile wide`: 1 million embedding parameters and clipping | 40 | 315, 315, 323, 337 | 241, 293, 294, 301 | 1.31, 1.07, 1.10, 1.12 | **1.11** |

During the first run of 0.2.0 the host withheld 29 CPU seconds, and at most 9 during the others.
