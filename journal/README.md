# Journal

Each entry records one decision: the problem, the options with their measurements, what failed, and the choice. An entry describes the code of its
time, and [docs/](../docs) describes the product. [bugs/](bugs) has one entry per bug, with its cause, fix and test.

| Commit | Is |
|---|---|
| 2c5c32f, 6bd944d | The releases before 0.2.0 |
| d26514a | Release 0.2.0 |
| 05ad4cc | A faster successor of 6bd944d that was never released. *The port* brought its features to 0.3.0 |

## Arithmetic on shares

- [One program for the plain run, the dealer and the servers](engine.md)
- [The pseudorandom generator](pseudorandom-generator.md)
- [The matrix product modulo 2^64](matrix-product.md)
- [The comparison circuit](comparison.md)
- [A cheaper exact truncation, and concurrent branches](truncation.md)
- [Compiled circuits, and what a round, a sent word and a dealt word cost](compiled-circuits.md)
- [Fusing linear, ReLU, linear](fused-layers.md)
- [Fused layers above 16,384 rows](large-batches.md)
- [Keeping every value inside 64 bits](overflow.md)
- [Testing the proof that nothing wraps](range-proof.md)
- [Who opens the range checks](range-check-results.md)

## Accuracy

- [Distance from float64, and the setting that misses the tolerance](accuracy.md)
- [A gradient tolerance for trained weights](gradient-bound.md)
- [Why small jobs end far from float64](whole-run-distance.md)
- [Range and resolution of gradients with Adam and a class weight](gradient-range.md)
- [Statistics and elementary functions that are the same everywhere](exact-statistics.md)
- [Large regression targets](regression-targets.md)
- [A fair comparison with federated averaging](federation-comparison.md)
- [A fraud cause that short runs can learn](synthetic-data.md)

## Layers, losses and optimizers

- [The silo model's range checks and passes](silo-model.md)
- [The encoding behind `data.bins`, and the recommended job](bins.md)
- [Bit-exact GELU, and the range of row weights](gelu-and-row-weights.md)
- [Sparse embeddings in an invertible sketch](sparse-embeddings.md)
- [Checkpoints and snapshots with one slice of the sparse tables](table-slices.md)
- [Identifying, verifying and running PyTorch modules](torch-modules.md)
- [PyTorch modules as captured graphs](captured-modules.md)
- [The float64 loss on shares](loss-on-shares.md): replaced by the integer loss
- [The integer loss on shares](integer-loss.md)
- [Momentum SGD on shares, and the silo optimizer](sgd-on-shares.md)
- [Adam and gradient clipping on shares](adam-on-shares.md)
- [Fewer rounds and bytes in the optimizers, with the same integers](optimizer-rounds.md)
- [Hiding Adam's update](update-latency.md)
- [What bounds a step with Adam](adam-chain.md)
- [ADOPT: an adaptive optimizer whose root leaves the chain](adopt.md)

## Data

- [Data loading](data-loading.md)
- [Rows beyond memory, and a first start on many cores](rows-beyond-memory.md)
- [Which exports are read, and which are refused](input-forms.md)
- [One category per value: category version 4](category-version-4.md)
- [A model keeps the forms of its columns' cells](cell-forms.md)
- [Column profiles](column-profiles.md)
- [Warnings about stale part files and several missing-value codes](repeated-rows-and-codes.md)
- [Refusing doubtful tables by comparing whole columns](strict-tables.md)
- [The copy of a table in S3](s3-copies.md)
- [Tables in S3](object-storage.md)
- [Held-out rows across warm starts](warm-start-split.md): replaced for new runs by the next entry
- [The holdout follows a hash of each row's key](hashed-holdout.md)

## Validation, releases and models

- [Validation metrics from an additive summary](validation-metrics.md)
- [Validation of a private job](private-validation.md)
- [Ranking metrics get bounds, and the sub-bins stay](metric-bounds.md)
- [Releasing the best validation, and each bank's own metrics](best-weights.md)
- [When the model is released](release-policy.md)
- [The minimum steps and rows of a private release](release-minimums.md)
- [One bound on what a private release shows](release-bound.md)
- [A step's weights are decided once](repeated-weights.md)
- [Releases without consent files](release-step.md)
- [The run table records a lost release](lost-release.md)
- [Continuing a run](continued-runs.md)
- [Prediction and export](inference.md)
- [Category text in the ONNX graph](onnx-text.md)
- [Exporting modules with PyTorch's standard ONNX exporter](onnx-standard-exporter.md)
- [Deriving a bank's outputs at the end of a run](end-of-run-outputs.md)

## Commits and storage

- [Commit, recovery and their simulation](commit-protocol.md)
- [Storing payloads and records](commit-storage.md)
- [Committing the gradient, not the updated state](deferred-update.md)
- [Binding an attempt's content to its ID](attempt-binding.md)
- [Flat memory and restart time on a long chain](long-chains.md)
- [A run of 100,000 steps under faults](hundred-thousand-steps.md)
- [An emptied server copies old records in the background](backfill.md)
- [Local snapshots of a silo's state](silo-snapshots.md)
- [A run keeps the rules that it began with](setup-version.md)
- [A run's ID and its rewinds are configuration](run-table.md)
- [Ending a run, and naming a paused server](run-end.md)

## Faults and slow banks

- [Telling a busy process from a dead one](failure-detection.md)
- [Transient failures](transient-failures.md)
- [Exceptions that nobody receives](dropped-errors.md)
- [A log that nobody reads](blocked-logs.md)
- [Recovering within 2 s](recovery-time.md)
- [A lost SYN, and the first step after a restart](first-step.md)
- [Membership of workers and links](membership.md)
- [Standby coordinators](standby-coordinators.md)
- [Further cases of the finds on confirmed steps and standbys](standby-elsewhere.md)
- [The election's rules, when the voters can lose their disks](election-rules.md)
- [The time of a takeover](takeover-time.md)
- [Deciding that a bank is late](slow-banks.md)
- [Planning deferred steps](deferral-plans.md)
- [What the attempts of one step may differ by](retry-differences.md)
- [Final plans and top-ups](top-ups.md)
- [What `defer` costs with many banks on one host](pause-overhead.md)

## The data path

- [The package layout](layout.md)
- [One owner for each kind of state](state-owners.md)
- [One state file class, named rules and failure kinds](state-files-and-types.md)
- [Coordinators, workers and lanes](process-layout.md)
- [Transport](transport.md)
- [The standard `ssl` module](standard-ssl.md): measured, and not adopted
- [Sharded sums, cached state and the pipelined commit](sharded-data-path.md)
- [Cheaper row tasks](row-tasks.md)
- [Fewer bytes per step, in the same rounds](fewer-bytes.md)
- [The fixed chain of a step](fixed-chain.md)
- [Placing work by measured speed](placement.md)
- [When a silo sends the next step's material](prefetch-timing.md)
- [Send priorities](send-priorities.md)
- [One full link per server](scarce-links.md)
- [One send scheduler per link](link-scheduler.md)
- [A link meter that survives jitter](link-meter.md)
- [Sparse embedding terms](slow-bank-bytes.md): not in the product
- [Narrow sums, and the order of a slow bank's terms](narrow-sums.md)
- [Control traffic that is linear in the bank count](compact-plans.md)
- [Streaming a private job](streaming.md)

## Processor time and memory

- [Speed on one machine](single-host.md)
- [Processor time per step](processor-time.md)
- [Fewer messages on one host](host-messages.md)
- [A silo's plaintext work](silo-kernels.md)
- [Page faults on array temporaries](allocator.md)
- [Memory of large server models](server-memory.md)
- [One byte budget per worker](row-budget.md)
- [Starting 1,000 silo processes](node-startup.md)
- [The reference in several processes](reference-processes.md)

## Deployment

- [Identities and the consortium file](identities.md)
- [Certificates from a party's own CA](own-certificate-authorities.md)
- [Encrypted identities](encrypted-identities.md)
- [Reloading certificates](certificate-reload.md)
- [One address per server, and outbound proxies](proxies.md)
- [Agents: a set of signed statements as the only state](agents.md)
- [Final states and departed parties under agents](agent-final-states.md)
- [The further cases of the agents' finds](agents-elsewhere.md)
- [Supervising a local run](local-launcher.md)
- [Predicting steps per minute in `check`](speed-prediction.md)

## Verification and audit

- [The verification run](verification-run.md)
- [Keeping every verdict of a verification](stored-verdicts.md)
- [Evidence files](evidence-files.md)
- [Signed evidence, and the audit of a model file](signed-evidence.md)

## Testing

- [Simulating the production nodes](simulation.md)
- [Scripted schedules for rarely reached mutants](scripted-mutant-schedules.md)
- [Testing the promises with real processes](fault-testing.md)
- [Reading the code before 0.3.0, and cancellation](release-reading.md)
- [Testing that servers see nothing and that no mask is reused](privacy-testing.md)
- [Testing an orchestrator that deviates](deviating-orchestrator.md)
- [Checking that a failed range check cannot be hidden](tampering-tests.md)
- [Fixtures of the release](release-fixtures.md)
- [The upgrades to 0.3.0 and 0.4.0, checked from a user's side](upgrade-check.md)
- [An independent check of the promises](independent-check.md)
- [The independent check of release 0.3.0](release-check.md)
- [The last independent check of 0.4.0](last-independent-check.md)
- [Independent review of messages, interleavings and fault tests](independent-review.md)
- [Independent reading of the paths that are new since 6bd944d](independent-reading.md)
- [A second reading of the last changes before 0.3.0](second-reading.md)
- [A rerun of the independent tests' finds](rerun-of-the-finds.md)
- [Further cases of the finds on models, metrics and verdicts](models-elsewhere.md)
- [Contradictions in the manual of 0.3.0](contradictions.md)

## Measurements

- [The baseline](baseline.md)
- [Speed between organizations](wide-area.md)
- [Emulating links on one machine](link-emulator.md)
- [What the fixes since 6bd944d cost](cost-of-the-fixes.md)
- [Measuring 05ad4cc against both earlier releases](release-measurements.md)
- [The ported data path on separate machines](data-path-port.md)
- [The port on separate machines](port-measurements.md)
- [Tracing the step of `continental`](continental-trace.md)
- [Lost last segments, and the rest of a slow bank's chain](tail-losses.md)
- [The rates of release 0.3.0](rates-of-0.3.0.md)
- [Where the time goes, in the whole main job and with 200 banks](where-the-time-goes.md)
- [Many slow banks: two connections per bank](many-slow-banks.md)
- [The rates of 0.4.0](release-rates.md)
- [A link that falls to 10 Mbit/s](link-fall.md)
- [Two connections on links with small packets and losses](two-connections-with-loss.md)
- [Long runs at the limits](long-runs.md)
- [The 14-bank profiles on fast links](fast-links.md)
