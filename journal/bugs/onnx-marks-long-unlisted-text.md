# The ONNX graph of an earlier model marked long unlisted texts

**Status.** Fixed before a release for listed columns.

**Found by.** The independent test of the [new graph](onnx-marks-scored-notations.md) for models of 0.1.0 and 0.2.0.

**Symptom.** With a model of 0.2.0, a user agent of 1,325 characters in a listed column got NaN. `predict` and the export of 0.3.0 gave it 0.5069. So it was with `A` before U+0002.

**Cause.** The search for near misses folds a text, and marked every text that `Tokenizer` cannot take.

**Fix.** No rewrite removes more than five letters, or U+0002 or U+0003. So a text with more letters than that beyond the longest listed value, or with such a character
that no listed value has, is unlisted without any rewrite. Of 18,000 padded variants of listed values, none got another result than in `predict`, other than a mark.

**What remains.** The documented limit of 1,000 characters still marks a text with few such letters, or beside a listed value of about 200 characters or more.
In a hashed column, it marks one with combining marks, such as Thai, which 0.3.0 scored.

**Test.** `test_long_or_marked_text_that_cannot_be_a_listed_value_is_scored`.
