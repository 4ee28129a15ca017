# `predict` could replace a linked part file with its scores

**Status.** Fixed.

**Found by.** The last independent test of clients and connectors.

**Symptom.** If a part or a partition of the input was a symbolic link, and `--output` named that part, the scores replaced its rows with exit status 0.

**Cause.** The output's resolved path was compared only with the table's directory.

**Fix.** It is also compared with the resolved path of each part file.

**Test.** `test_scores_do_not_replace_a_linked_part_file`.
