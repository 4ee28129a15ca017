# Ranking metrics get bounds, and the sub-bins stay

**Problem.** The documents promised 0.001 for average precision, 0.0001 for ROC AUC and 0.003 for recall. No binned metric can keep a
fixed tolerance: [bins tie rows](bugs/metric-tolerance.md), and [rounding separates tied ones](bugs/rounding-splits-ties.md).

**Decision.** Report the worst and the best order beside each estimate. A bank scores its own rows with the released model, which
also checks the bounds' one assumption. docs/metric-bounds.md has the result.

## Removing the sub-bins

We expected bounds to make them unnecessary. The table has the error of plain bins against scikit-learn on one holdout, and how many of
20 random halves of it miss the recall tolerance. With sub-bins, recall was exact on all four holdouts.

| Job | Average precision | ROC AUC | Recall | Halves that miss |
|---|---|---|---|---|
| Benchmark, 300 steps | 9e-5 | 2e-5 | **0.0073** | 12 |
| Benchmark, 1,000 steps | 2e-4 | 2e-5 | 0 | 6 |
| Simulated card transactions | 1e-4 | 1e-6 | 0 | 0 |
| 1,630 real card transactions | 1e-5 | 5e-6 | 0 | 0 |

The benchmark would lose accuracy, so they stay. Stored runs then need no separate code either.

## Which scores the bounds enclose

| Option | Result |
|---|---|
| Any order within one bin | Not built: wrong for `predict` when rounding splits tied rows at a bin's boundary |
| A margin from the weights' norms | Not built: it needs every bank's largest row norm, and on shares the secret weights' norms |
| A second sum after the release | Not built: a new kind of record, and float64 logits depend on the platform |
| A margin that the job determines, which each bank checks after the release | Chosen |

The largest error of any row, as a fraction of its margin, was 0.11, 0.16 and 0.35 on the benchmark after 300, 1,000 and 5,000 steps.
On the simulated card data it was 0.43 after 1,500 AdamW steps, 0.72 after 15,000, and 0.07 at `weight_limit = 512`. It grows with
training, so a much longer run may get the warning. The bounds enclosed the exact metrics in all nine trained models.

## A private job

Its coarse histogram gives bounds without any new disclosure, but an average precision of 0.776 then lay in [0.700, 0.843]. On shares,
the fine histogram gives [0.7745, 0.7769]. We chose that. It releases six more sums over all rows, and takes four divisions on shares
instead of one. An independent check found no gain from them in one membership test. It simulated 6,000 holdouts per size, with normal
logits and 500 negative rows per positive one. Boosted trees got a fraud row's bin, its coarse bin's counts and the metrics, and trained on two thirds.

| Positive rows in the holdout | 3 | 20 | 100 |
|---|---|---|---|
| Membership AUC without the bounds | 0.927 | 0.756 | 0.602 |
| With them | 0.926 | 0.757 | 0.602 |

A bank that knows nearly all other validation rows gets nine equations in place of three. That was not measured.

## Early stopping

Counting every unproved improvement toward `patience` would stop an untrained model first, because its bounds are widest. So an
undecided validation does not count. The cost is that a constant metric does not stop a run whose `min_delta` is below the bounds' distance.
One test job that stopped at step 12 now runs all 40. A job that overfits, with `min_delta` 0 or 0.001 and either of two metrics, stopped at steps
525 to 700, against 525 to 650 in 0.2.0.

New runs have since gone back to the estimates, and [count an undecided validation half](bugs/constant-metric-never-stopped.md).

## Slow uplinks

Keeping the sub-bins kept [their slow upload](bugs/late-dealer-with-large-messages.md). One bank's two replicas shared a throttled
relay. Each cell is one run of four steps and a validation: its duration and its aborts.

| Job, uplink | 0.2.0 | Messages of 32 KiB | Also progress reports |
|---|---|---|---|
| One class, 0.5 Mbit/s | Over 600 s, 8 | Over 600 s, 4 | 135 s, 0 |
| Private, 0.5 Mbit/s | 104 s, 0 | Over 600 s, 5 | 286 s, 0 |
| Three classes, 0.5 Mbit/s | Over 600 s, 6 | Over 600 s, 1 | Not run |
| One class, 0.25 Mbit/s | Not run | Not run | 271 s, 0 |
| Three classes, 2 Mbit/s | Not run | Not run | 102 s, 0 |

Smaller messages alone passed the existing test and finished no run. With one class, each attempt was late at the end of its upload,
where the sub-bin counts are one message. The private job, with its larger material, also reached the progress timeout: the orchestrator
sees only its own workers' messages. Now, during a validation, a worker answers whenever a silo's bytes advance, and the silo passes
that on as progress.
