# Category version 4 rejected values that 0.2.0 scored

**Status.** Fixed before the release.

**Found by.** An independent test that gave the same columns to 0.2.0 and to the new rules, and a review of the graphs.

| Symptom | Cause | Fix |
|---|---|---|
| The merchant `7-ELEVEN 2011` stopped training and `predict` | Any word between a day and a year counted as a month | A list of month names. Any word still counts after `1.` or `1 de`, and in a non-Latin script |
| One `T` and one `Y` among many names stopped training | The check for merged codes ignored the cardinality | It ends above 1,000 distinct cells in a batch, where hash collisions are expected anyway |
| A new export of an earlier model gave NaN for `5411.`, even if the model had trained on it | The mark stood in for the warning of `predict` | The graph scores it as 0.2.0 did |
| ONNX gave NaN for a long user agent, `9:30 AM` and `1,234.50` | A limit of 256 characters, and no rewrites | A limit of 1,000, and two rewrites |

**Cost.** More rewrites raised the CPU time for 1,000 distinct names from 30 to 42 ms, because each ran on every text. Each
is now in an `If` branch: 15 ms, and 0.6 ms instead of 0.9 for one row. One text of 1,000 characters raises that call to
232 ms, as the character matrix has the longest text's width. Each figure is a mean of ten calls on a loaded machine.

**Not changed.** A hashed column of letter codes with both `F` and `N`, or with a sort code like `20-11-43`, still needs
`type = "text"`. One cell cannot tell these from a boolean or a date.

**Test.** `test_names_and_ranges_that_resemble_values_are_text`, `test_boolean_words_among_many_names_are_an_ordinary_collision`,
`test_odd_text_marks_only_its_row`, `test_long_user_agent_is_scored` and `test_graph_rewrites_common_spellings`.
