# Warnings about stale part files and several missing-value codes

## Stale parts

An export with fewer parts leaves the last parts of the earlier one, and their rows were trained on twice without a message.
Dropping or refusing equal rows would be wrong, because narrow tables have them by chance.

The scan samples up to 524,288 rows by hash. By chance, two rows are equal as often inside a part as between parts, so each
part gets a binomial test. The estimator for validation files was not reused: it takes its chance rate from the other table,
which several stale parts inflate. A directory of CSV parts is refused, so users join them. A run of 10 sampled rows with one
distance to their originals finds that case.

No warning arose in 3,000 random tables with 2 to 7 parts and 10 to 10 million possible values. A table whose rows
nearly all repeat by chance hides a stale part, and so does a joined file whose stale rows have another order.

## Several codes

The profiler removed only the largest and the smallest value before comparing standard deviations, so 99999998 hid 99999999.
It now counts 17 values per tail. Several of one tail count as codes only beyond a gap of 3 ranges of the other values.

That first rule gave 12 false warnings in 150 scans of card, credit card and `synth` tables. A small bank has about 25 values of
`city_pop`, and removing all but two close ones passed the gap test. Codes must now be a minority of the rows or of the
distinct values, and the same 150 scans give no warning of any kind.

| Lognormal column without `log1p`, 50 to 5,000 rows | Warnings in 1,000 tables, one value | Several values |
|---|---|---|
| sigma 1 | 0 | 0 |
| sigma 2 | 4 | 4 |
| sigma 3 | 48 | 49 |

Those columns are dominated too, and the warning's `log1p` is their remedy.

An independent test missed the warning for 5 of 11 columns with codes. Three were skewed, so 9998 or -998 was within 3 ranges, although it raised the
standard deviation 17 to 23 times. In two, like counts with 96 and 98, the ratio was 6. A value with 5 copies now needs only a gap of one standard deviation,
and with both gaps a ratio of 4 suffices. The 150 scans still give no warning.

## Cost

In a profiled scan of 8 million rows and 16 columns that took 6.3 s, the row sample took 0.82 s and the tails 0.54 s.
