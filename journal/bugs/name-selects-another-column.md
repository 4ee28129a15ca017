# A name selected another column, or no date format

**Status.** Fixed.

**Found by.** The independent `inputs` and `outside` tests.

**Symptom.** `split_key` and `--id-column` read the declared `merchant` in place of `MERCHANT`. A date format under the header's spelling of a name
was dropped, so 1 March was read as 3 January.

**Cause.** Three places resolved names: the reader before it knew the header, `find_columns`, and an exact lookup in the options file.

**Fix.** Every name is resolved against the file's header by `find_columns` and `match_name`. A format that names no column of the file or the job is
refused. `predict MODEL .` finds the options file. A run that an earlier release began keeps its rules.

**Cost.** None measured. A warm start from a model whose key was misread holds out other rows.

**Test.** `tests/unit/data/test_strict_tables.py::test_exact_name_selects_the_key_and_the_id_column` and
`::test_date_format_follows_the_name_in_the_header`.
