# ONNX marked notations as invalid that `predict` scores

**Status.** Fixed.

**Found by.** A reading of the manual of 0c1e8b0, which stated it as a limit.

**Symptom.** A row with `5.411E3`, `2024-02-29T19:00:00-05:00`, `-PT0.5S`, `5.411,50-` or combining marks out of order had no score.
Nor had a padded listed value like `" B"`, if `b` was listed too.

**Cause.** The graph had no arithmetic on text for exponents, offsets and signs, and did not sort marks or strip a listed value.

**Fix.** Each parser of `category_values` has a rewrite with the same pattern. An exponent moves the point in a matrix of digits, because float64 would round.
A zone's offset shifts the date by a table of the 4,800 month lengths. `TopK` sorts the marks. On 90,240 generated and mutated texts, seven kinds of column then had
the index or the refusal of `predict` for every text. The tests of the notations also passed in ONNX Runtime 1.20.1.

**Cost.** The file has 471 KB instead of 439 KB. On a loaded machine, 20,000 distinct timestamps took 0.42 to 0.50 s of processor time instead of 0.41 to 0.42 s,
and 20,000 other texts 0.14 to 0.17 s instead of 0.21 s.

**What remains.** Text above 1,000 characters stays marked, which [bounds a call's memory](onnx-text-memory.md).

**Failed attempt.** Category versions 1 to 3 have their own graph. With the new rewrites applied to the typed texts that it marks, version 2 marked 1,073 of 15,243 texts
instead of 1,484, but gave 47 a wrong index: a time like `09:30:00.000` is text there, and seconds in version 4. Of the texts still marked, 917 are not ASCII.
Those versions compose characters (NFC), which that graph could not do.

**Fix for those versions.** Their graph now repeats their own functions step by step, with the arithmetic of version 4. A `Loop` over the characters does the canonical composition for a hashed column.
A listed column compares texts in NFD, with tables for the characters of the model's values only. That replaces the patterns that approximated NFC and the near misses.
For three columns in each of the three versions, 200,000 generated texts each had the index or the refusal of `LegacyEncoder`, and so had 20,000 each in ONNX Runtime 1.20.1.
In version 3, so had every assigned character alone, decomposed and before two marks, except for U+0002 and U+0003 before the marks. `Tokenizer` reserves those two, so a text with one is marked if it needs a rewrite.

The comparison of near misses folds each character by itself. That can differ from `predict` for a Greek iota subscript beside another mark, and in version 1 for letters whose case folding is not in NFC. Neither was tested with such a listed value.

| One column of version 3, on a loaded machine | Hashed, before | After | Listed, before | After |
|---|---|---|---|---|
| File | 191 KB | 417 KB | 167 KB | 384 KB |
| 20,000 distinct ASCII names | 0.15 s | 0.15 s | 0.14 s | 0.35 s |
| 20,000 distinct Thai names | 0.26 s | 0.49 s | 0.31 s | 0.41 s |
| A call with one row | 0.3 ms | 0.5 ms | 0.4 ms | 0.9 ms |

That fix [marked long texts](onnx-marks-long-unlisted-text.md) that 0.3.0's graph scored.

**Test.** `test_graph_scores_every_notation_that_predict_scores`, and `test_no_text_gets_another_index_than_in_predict`, which no longer accepts a marked row.
For the earlier versions, `test_graph_of_an_earlier_release_scores_every_notation` and `test_random_text_never_gets_another_index`, which no longer accepts a marked row either.
