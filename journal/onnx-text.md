# Category text in the ONNX graph

## Problem

The graph looked up and hashed text as given, and `predict` normalized it first. The code `02134`
got two different scores without an error.

## Options

| Option | Result |
|---|---|
| A warning at export | The scores stay wrong |
| Listing spellings in the look-up table | Impossible for a hashed column |
| `StringNormalizer` | Not tried: it changes the case of all text, and categories keep theirs |
| Normalize what opset 20 can, and fail on the rest | Chosen |

`StringSplit` trims spaces, a cast to int64 and back normalizes integers, and `RegexFullMatch` with
`Where` replaces booleans and nulls. No operator rewrites part of a text, so decimals, timestamps,
UUIDs and Unicode forms are only detected. ONNX has no assertion: a `Gather` out of bounds fails, and
the runtime's error quotes the node's name, which is the message. A NaN score for the row was the
alternative, but a comparison with a threshold reads NaN as "not fraud".

Refusing every combining mark would refuse correct Hindi and Thai. The patterns are instead derived
from the Unicode tables: characters that NFC replaces, marks out of order, and pairs that compose.
As one pattern of 139,160 characters this gave right answers, but RE2 logged "DFA out of memory" at
each match. Patterns are now cut at about 4,000 characters, and the Unicode ones see only text with
a character above U+02FF.

For the `fraud-team` model on one thread, 20,000 rows took 0.25 to 0.40 s before and 0.30 to 0.44 s
now, and a call with one row 0.13 ms before and 0.27 ms now.

## Layer normalization

`LayerNormalization` computes in the precision of `stash_type`, float32 by default. Setting it to
float64 looked like the fix, but the operator's type constraint allows only float32 and bfloat16,
and `epsilon` is a float32 attribute too. The graph now has the elementary operators in float64.

## Later work in commit 05ad4cc

That commit was never released, and the paths in this section refer to it.

### Rows that `predict` refuses

The graph gave the score 0.0 for `age = 1e9` and NaN for infinity. It now has the limits of `predict`. One
`Gather` serves all columns, and its index is the column's number.

`predict` also refuses an unlisted text that equals a listed one after NFKC and case folding. Exact patterns
would need about 30 alternatives per letter. Failing on every such character would fail on an unlisted
`Großbritannien`. So the graph fails if a text has such a character, folds into the listed values' alphabet, and
matches one value when each of its non-ASCII characters is a wildcard. That refuses a few texts that `predict` scores.

## What the port changed

The checks [reached 0.2.0](bugs/onnx-scores-refused-rows.md). Since 0.3.0, such a row no longer fails the call: the graph marks it in [`is_valid`](../docs/model-files.md#export-to-onnx).
