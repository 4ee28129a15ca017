# Held-out rows across warm starts

## Problem

The held-out rows were the first entries of a keyed permutation of the global indexes. When a bank
joins or leaves, the permutation's size and the offsets change, so a warm-started run drew an
unrelated set. With `validation_fraction = 0.1`, 90% of it had been trained on.

## Options

The rejected ones were not built.

| Option | Why not |
|---|---|
| Split by a hash of the row's content, or by bank name and local index | Changes the digest of every job. The second also depends on the cut |
| Store the trained rows' hashes in the model file | Gives every reader a membership test |
| Validate only on joining banks | No rows after a bank leaves |
| **Chosen:** store each bank's index ranges in the split that it first took part in | |

A range is four integers, and holds nothing about a row's content. Joining banks form one new split,
so their cut does not matter. Banks that left stay in the file, in case they return. A lower
fraction is a prefix of the same permutation; a higher one is refused.

The servers have no warm-start file but derive the batches, so a silo's hello carries the ranges.

## Identity of rows

A bank is recognized by its name and row count. An equal total counts as the same table under
another cut, and gives the batches of a first run, unless whole banks have moved: with three banks
of equal size, one leaving and one joining also keeps the total.

A changed row count may be an append, a sliding window or a new month. These need different splits
and cannot be told apart without a digest of the content in the file, so the run is refused. So is a
file of format 1. The refusal is at the setup record, so a run that began earlier still resumes.
