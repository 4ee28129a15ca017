# One bank's dates as day counts were other categories

**Status.** Fixed. This entry covers training rows; [cell-forms.md](../cell-forms.md) has scoring, durations and rounded floats.

**Symptom.** One bank exported a hashed column as dates, and another as a spreadsheet's 45352. The run trained without a message. The strict
xfail for this had become a passing test of the limit.

| Option | Assessment |
|---|---|
| Convert or refuse counts by their range | 45352 is also a postal code |
| Refuse a column with any date and any number | Stops columns of free text, such as payment references |
| Refuse if one table has only dates and another only counts | The result depends on how the table is cut |
| **Three flags per column in the setup sum: a date, a count, any other cell** | Refuses only the first two without the third. The servers reduce them to that one bit on shares |

Null, numbers of up to four digits, runs of nines and dates without separators set no flag, because they occur on both sides. A duration's canonical
text is its count of seconds, so a count beside a duration is valid and cannot be refused. Scoring would need the forms in the model file.

**Tests.** `tests/unit/data/test_cell_forms.py`.
