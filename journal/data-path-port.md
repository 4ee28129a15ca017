# The ported data path on separate machines

## The question

Does the ported data path reach 1.2 times d26514a on `regional`, 1.6 on `mixed` and 1.3 on `continental`? One 32-core host cannot
say. With 14 banks, the link emulator ranked 05ad4cc at 0.63 times d26514a, and separate machines at 1.35.

## The result

[Performance](../docs/performance.md#separate-machines) has every pair of d346579 and d26514a. The median ratios were 1.22 on `regional` and 1.78 on `mixed`.

`mixed` with Adam and embeddings reached 1.75, against a target of 1.8, and stays under 150 steps per minute. A slow bank still sends and receives
the whole embedding table, for which [05ad4cc's roofline](slow-bank-bytes.md) is about 200. Sparse terms are the next step.

In the second `regional` pair, the servers exchanged 42.2 MB per step against 36.8, and the orchestrator sent the banks 14.0 against 16.6.
That fits [the move from direct to split reveals](fixed-chain.md).

**Not answered:** `continental` was started, but its machines were released before the results were copied. One host, `constrained`, `distant`
and `intercontinental` were not timed.
