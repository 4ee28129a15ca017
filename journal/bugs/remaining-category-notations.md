# Escapes, compact timestamps and amounts split one value into two categories

**Status.** Fixed, except for [cells with two valid readings](../../docs/data-files.md#cells-with-two-readings).

**Symptom.** The notations below were hashed as text, so one bank's rows got other categories without a message.

**Choice.** A refusal stops every column of ordinary codes with the same form. A merge costs at most a collision, but
needs a rewrite in ONNX, or else those codes get NaN there.

| Notation | Rejected | Chosen |
|---|---|---|
| `\n`, `\t` | A refusal: `SHOP\TOWN` and `C:\temp` are ordinary. Decoding only lower case: an upper-case copy would split | Decode in any case. `CORP\nick` and `CORP\rick` then collide, unless the column has a `type` or lists such a value |
| `\x616263`, `caf\xC3\xA9` | Decoding: a hash would differ from its digits without the prefix | Refuse. From 9 bytes on, only if all are an identifier's (66 of 256 values). At 8 bytes, that would hit 2 of 100,000 random hashes |
| `20240301T103000Z`, `20240301103000` | A zone or a short time after a hyphen: `20240301-0001` is a serial number | Merge |
| `$5,411.00` | Removing every symbol: `$10` and `€10` would merge | Remove `$`. Refuse other symbols beside a separator |
| `1-6` for 18 months | A refusal: it is also a range | Merge. With months up to 11 and no padding, no two ranges collide |
| pandas' year 294247 for infinity | | Merge the eight texts that pandas 3.1 wrote for DuckDB 2.0's four units |
| SQLite's 15 digits | Rounding all numbers to 15 digits: it merges codes like `12345678.00000001`, and the graph has no rewrite for it | A limit |
| Bare counts | Guessing from the range: 45352 is also a postal code | A limit. `type = "date"` refuses them. The setup now [compares the banks](dates-as-counts.md) |

**Measurements.** Of the [227 exported files](database-category-notations.md), 8 still differ without a message: SQLite's
rounded floats (2) and microsecond counts (3), and pandas' months of 30 days (3). On 339,570 generated texts in 14 kinds of
column, ONNX never gave another index than `predict`. In three alternating runs on a loaded machine, 100,000 names took 0.78
to 0.87 s of CPU time before and 0.80 to 0.84 s after. One ONNX row took 0.47 to 0.63 ms before and 0.59 to 0.64 ms after.

**Tests.** `tests/support/category_spellings.py`, `test_escape_sequence_is_the_category_of_its_value_or_refused` and
`test_codes_that_resemble_a_notation_are_accepted_and_distinct`.
