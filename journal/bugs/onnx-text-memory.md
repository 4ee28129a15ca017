# The ONNX graph's cost grew with the columns and the longest text

**Status.** Fixed.

**Found by.** The independent `limits` test of 0c1e8b0.

**Symptom.** A model of 70 KB with 300 hashed columns took 1.9 GB to export. One text of 1,000 characters made a call of 20,000 rows take 3.5 GB, or
fail for every row.

**Cause.** Each column had its own copy of the folding table and the patterns. `Tokenizer` pads all texts to the longest.

**Fix.** Columns with equal text rules share one subgraph, which a `Loop` applies to 512 distinct texts at a time. Sharing alone would have made one
long text widen the matrix of every column. A further column now adds 1.6 KB instead of 414 KB.

The graph of category versions 1 to 3 shares its normalization in the same way. A further hashed column adds 1 KB instead of 150 KB. A column with 2 listed values
adds 7 KB instead of 155 KB, because the patterns for misspellings depend on its values.

**Cost.** On a loaded machine, a call of 20,000 rows of three columns with distinct short texts took 0.40 to 0.48 s instead of 0.28 to 0.39 s. With 30 columns,
loading fell from 6.5 to 0.3 s, and a call of one row from 21 to 2 ms. The export has other bytes, so evidence and export need the same release, as before.

**Test.** `test_further_column_does_not_repeat_the_tables`, `test_long_text_does_not_multiply_the_memory_of_other_rows`,
`test_columns_that_share_a_subgraph_keep_their_own_indexes`. `test_further_column_of_an_earlier_release_does_not_repeat_the_patterns`,
`test_columns_of_an_earlier_release_that_share_a_subgraph_keep_their_own_indexes`.
