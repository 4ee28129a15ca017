# Distinct codes that resemble one value share a category

**Status.** Fixed by a refusal, except for `NA` in a CSV file beside another bank's null, and for pairs that the setup's sample misses.

**Found by.** The independent `inputs` test. A [rerun](../rerun-of-the-finds.md) showed that only two of its nine pairs had been [fixed](codes-of-two-banks-merge.md).

**Symptom.** In a hashed column without a `type`, `aB3x` and `Ab3X`, `NA` and null, `CORP\nick` and `CORP\rick`, or `1-6` and `18 months` scored alike without a message:
0.51 or 0.52, although one code of each pair had only fraud rows and the other none. The find's other three pairs [split one value](notations-split-in-scoring.md).

**Cause.** Each cell's type is inferred, and these rules exist because exports write one value in those ways.

**Fix.** Training refuses a column in which two such spellings actually have one category. `None` beside null and the versions `1.1` and `1.10` are the same kind.
No cell's category changes, so models, `predict` and ONNX are as before.

- A scan keeps all texts of the 1,000 categories with the lowest hashes, and the texts with 1% of the rows. It refuses a collision among them.
- For two banks, the setup sum has 129 buckets per column. A bank adds the hashes of one category and its spelling to a bucket. The servers test on shares whether the
  categories are equal and the spellings differ, and release one bit per column and kind.

**Rejected by reasoning.**

| Option | Why not |
|---|---|
| Narrower rules per cell | Version 4 is released, so they need a fifth, also in ONNX. They would split `iOS` from `IOS`, and PostgreSQL's `\n` from Parquet's line feed, without a message |
| Refusing every column with such a cell | It stops ordinary columns of long tokens, of descriptors like `SHOP\TOWN`, and of ranges |
| A flag per kind of spelling, as for leading zeros | It refuses the same columns, because a flag does not say which category has the spelling |

**Cost.** 774 words per untyped hashed column in the setup, and nothing in a step. CPU time of a scan with two hashed columns, in three alternating runs on a loaded machine:

| Table | Before | After |
|---|---|---|
| 2,000,000 rows, 50,000 skewed names | 4.4 to 5.2 s | 4.9 s |
| 500,000 distinct tokens | 3.5 to 4.0 s | 4.2 to 4.6 s |

A bank that submits a guess learns from the refusal whether another bank spells that code differently. The run then ends, and an evaluation compares nothing.
A server together with the bank that deals for the setup has the buckets' sums, as the [threat model](../../docs/threat-model.md#what-each-party-learns) says.

**What remains.**

- One bank's CSV file with the code `NA` and no null has the bytes of an R export with nulls, which must train beside another bank's empty cells. No rule on those bytes can
  separate the two, so the find's `NA` pair still merges. Parquet has its own null, so its `NA` is compared. With pandas 3.1, the countries `NA` and `DE` gave the bytes
  `country,fraud\nNA,1\nDE,0\n`, and so did null and `DE` with R's marker as `na_rep`. An attempt that also compared a CSV file's `NA` refused both: the expected
  failure below passed, and `test_notations_of_different_exports_are_accepted` failed. It was dropped.
- A spelling of null other than `NA` [counts only with 0.1% of the rows](stray-null-refuses-a-table.md).
- A spelling that a case conversion gives, like `AB3X`, or that looks like a name, like `abcD`, is taken for the same value.
- A bucket that holds two categories shows no collision. In 300 trials each, the setup found a single pair between two banks beside 0, 10, 100 and 900 other mixed-case codes
  in 100%, 93%, 50% and 7% of them. Several pairs are found more often, and more buckets would enlarge every bank's setup term.
- A model keeps no spellings, so `predict` gives an unseen `Ab3X` the category of `aB3x`.

**Test.** `tests/unit/data/test_code_collisions.py`. Its `test_codes_that_resemble_one_value_are_distinct_or_refused` replaces one that read the cells as `predict` does,
where released models fix the categories. It requires the refusal, and distinct categories with the remedy. `test_code_na_in_a_csv_file_differs_from_another_banks_null` and
`test_single_collision_of_two_banks_is_refused_among_many_codes` are expected to fail.
