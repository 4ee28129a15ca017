# Sharded sums, cached state and the pipelined commit

## The problem

On `regional`, every sum and every weight passed through one coordinator, and each step waited for the commit before it. A
replay of those messages without computation reached about 267 steps per minute, so faster code could not have helped.

## The design

Worker pairs own shards of the server parameters and parts of the silo sum. One program per shard (`run_shard`) updates,
publishes and measures, against a port that the worker, the dealer and the reference each implement. The coordinators only
store. The stored format did not change.

**Cached shares and shares from the log differ**, although they add up to the same value. If one server used its cache and the
other the log, the model would be silently wrong. Converting the cache into the log's form needs a message on the critical path.
So the attempt says which to use (`cache_id`), its ID binds that, and a worker without the entry fails the attempt.

**Small sums and many silos.** With one part, 1,000 silos would all have talked to one worker. Workers that own nothing form
further groups of collectors, and forward subtotals to the owner.

**Clipping.** Squaring the silo sum on shares cost several dealt words per silo parameter. Every silo gets that sum anyway, and now
gets it before the commit, so one silo squares it in plaintext and supplies the summary as an input. Under `defer` the sum is not
released in time, so the squares stay on shares there.

## The gain of each part

Commit d404223 on `regional` with SGD, with one part switched off at a time. The last three variants alternated every 8 steps in
one run of 260 steps. Sharding changes the payload layout of a whole run, so it had one pair of runs of 80 steps. On these
machines, 2c5c32f gave 134 to 249 steps per minute.

| Switched off | How | Mean step, ms | Median step, ms | Gain, by the mean and the median |
|---|---|---|---|---|
| Sharded silo sum | One worker pair owns the whole sum | 234 against 181 | 221 against 178 | 1.29, 1.24 |
| Pipelined commit | Silos wait for the commit | 244 against 197 | 239 against 179 | 1.24, 1.34 |
| Cached state | The state and the gradient make a round trip to the coordinator | 200 against 197 | 197 against 179 | 1.02, 1.10 |
| Priorities | Silos send material with `send`, not `send_bulk` | 199 against 197 | 194 against 179 | 1.01, 1.08 |

The first two gains are clear. The last two are within the noise by the mean, and 8% to 10% by the median. Both stay: Adam's state is
twice as large, and priorities bound a heartbeat's delay on a [slow link](send-priorities.md). The first variant leaves the server
parameters sharded, and the last leaves the servers' priorities on, so neither shows the whole effect.

## Running ahead under `defer`: built, and dropped

The design said to make the plan durable on both servers while the rows are in flight. Durable pins were built (f2ea59c). But a
pinned plan cannot be changed, and changing it when a bank pauses in mid-step is the purpose of `defer`. A pin is harmless only
once no bank has anything left to send, which is about when the record can commit. So `defer` releases its seeds after the
commit, as before, and the pins were removed. It still gains the shards and the cache.

## Wrong guesses

- The first run of this design alone gave 282 steps per minute (Adam 158, against 138 for 2c5c32f), and 216 against 208 a few
  minutes later, when the largest bank's machine lost half its time to steal. The traffic model had promised 1.55 times. It has no
  stalls, and a step waits for the slowest of about 40 chunks. See [placement](placement.md) and [prefetch timing](prefetch-timing.md).
- On `constrained` it gave 95 against 90. The coordinator had never been the limit there.
- Skipping the storage of the server state altogether, as a bound on what storing it every few steps could gain, gave 278
  against 232 and 237 with SGD, but 160 against 183 with Adam. The steal time of those runs explains both. It would need a new
  record format and replayed updates after each abort, so it was not built.
- A cache of topologies at module level made simulated schedules fail, because the simulation changes the route size.

## The last silo adds its own term

A trace showed the largest bank last in every step, and then waiting 37 ms for a sum of which it held the only missing term. When
one term of a part is missing, the owner now sends the masked sum of the others to that silo, which adds its own words. The
download has the same size, and the silo could have subtracted its term from the whole sum anyway.

| `regional`, SGD | With | Without |
|---|---|---|
| Separate runs in turn, steps per minute | 317, 343 | 299, 318 |
| Alternating every 5 steps in one run, mean step | 217 ms | 239 ms |

## Direct reveals

The secondary sent its share of `u` to the primary, which sent the sum to the bank. Both can instead send padded shares to the
bank. That saves a round and 5.6 MB per server and step, and doubles the bank's download. So only silos that finish early get it.

| Mean step, alternating in one run | Early silos (chosen) | No silo | Every silo |
|---|---|---|---|
| `regional` | 217 ms | 218 ms | 230 ms |
| `constrained` | 575 ms | | 599 ms |

It gains nothing on `regional`. On `constrained`, the runs before and after this change and the previous one gave 95 and 100 to 108.

## Considered, not built

| Idea | Why not |
|---|---|
| Narrow upload of the activations | It shortens the same chain as the last silo's own term, by about as much (175 to 155 ms by estimate), and the update then limits both. It costs processor time at three parties |
| Weights once per machine | About 4% of the servers' bytes, for one more hop |
| Masking the state in the workers | A shard is a block of columns, so each worker would expand the whole mask stream |
