# A model keeps the forms of its columns' cells

## Problem

[The setup](bugs/dates-as-counts.md) refused dates beside counts in training rows only. A count in a validation file, `predict` or ONNX got another
category without a message. So did a duration in microseconds and a float that one export had rounded, also in training.

## Decision

The setup sum has five flags per hashed column: date, duration, count, short number and other. The model file keeps them, and one table of
three conflicting pairs serves the setup, warm starts, `predict` and ONNX. The options were compared by reading.

| Question | Chosen | Rejected |
|---|---|---|
| What do the banks learn? | Whether a column has text, and otherwise its forms over all banks | The one conflict bit of before, from which no model file can be written. All five flags, which in free text would show a single bank's cell |
| Seconds beside a duration | Refused, although they may be right: `90` can also be minutes | Accepting short numbers, which passes `30` for 30 days |
| A validation file | Its forms join the setup sum, unless its column has text | A check after the setup, which would end a run that has committed |
| A rounded float | A fraction of 15 or more significant digits is refused in any file. Every accepted value then survives a 15-digit export | Rounding to fewer digits, which merges values and still has boundaries. A limit of 6 digits, which refuses coordinates and amounts |

## What no program can detect

Two files with the same bytes get the same treatment, and each of these is also a valid file with another meaning:

| Input | Its valid twin |
|---|---|
| Milliseconds at one bank and seconds at another | Two banks with different integer codes |
| `0.123457`, rounded from `0.1234567` | A column that has both values |
| A count in a column that also has text | A payment reference |

`type = "date"` and ISO 8601 durations remove the first and the last. The manual lists all three.

## Tests

`tests/unit/data/test_cell_forms.py` scores 22 texts with models of eight kinds of column, and requires that `predict` refuses exactly the rows that ONNX marks.

## Independent test

19 combinations of banks' cells were trained, 49 further texts were scored by `predict` and ONNX with four models, and a file with six hashed columns was scored in 55 saved forms.
ONNX accepted no text that `predict` refused. Four faults remained:

| Fault | Cause | Fix |
|---|---|---|
| A model of birth dates scored `5538`, the days since 1970, without a message | Training allows years beside dates, and scoring used the same pairs | Scoring refuses the pair unless training had it |
| A model of dates like `20240301` scored `45352` without a message | Such a date had no form, because an identifier can look the same | A sixth form. It excludes numbers only if training had nothing else |
| `verify` failed a correct model for an auditor who had only the training files | A validation file's forms reached the model file through the setup sum | Each bank checks its own validation file against the forms of training. The other banks then learn nothing of it |
| A column of identifiers was refused for `20.240.301` | Thousands separators matched the date notation | A month has at most two digits |

The third fix reverses a choice above. Its cost is that only the bank with the conflicting file exits, and the others wait for it, as after any other fault in its data.
