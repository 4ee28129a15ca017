# Statistics and elementary functions that are the same everywhere

## Problem

The model digest must not depend on how a table is cut into silos, or on a silo's platform. One
different bit in a mean or in log1p can change a rounded feature, and with it every later step.

## Sums

The variance of 1 million values 1.7e9 + N(0, 1), from each silo's sum and sum of squares:

| Silos | float64 sums | Exact integer sums |
|---|---|---|
| 1 | 0.0 | 1.0013441255321036 |
| 3 | 0.0 | the same |
| 14 | -512.0 | the same |
| 100 | 0.0 | the same |

Floating-point sums are both cut-dependent and wrong for a column such as a timestamp. Merging
per-silo means and variances would fix the cancellation, but is neither exact nor a plain sum.

Chosen: truncate each value to a multiple of 2^-72 and sum it and its square exactly. To stay
vectorized, values are split into 18-bit limbs held in float64, where a dot product of 8,192 limbs
is exact in any order. Only the limbs that a batch reaches are computed. The whole scan, of which
this is a part, costs 13 to 20 ns per value. The sums travel as 19 words per column.

## exp, log, log1p and cos

These use only operations that IEEE 754 defines exactly, one NumPy call each, so nothing can be
fused. The worst relative error over 1 million arguments each, against 80-bit long double:

| Function | Arguments | Error |
|---|---|---|
| exp | -700 to 700 | 1.7e-16 |
| log | exp(N(0, 3)) | 2.0e-16 |
| log1p | exp(N(-5, 10)) | 2.4e-16 |
| cos | -1,000 to 1,000 | 3.5e-16 |

Plain Taylor coefficients were enough. A test pins a hash of the results; it has run only on x86-64.

## Carries

The servers added the banks' 32-bit digits word by word, and the banks received those sums. They
depend on more than the total: a top digit is minus the number of banks with a negative total, and
each carry depends on the banks' digits.

| Option | Outcome |
|---|---|
| Each bank moves random multiples of 2^32 between its digits | On paper: hides a carry only statistically, and needs smaller digits and so a new record layout |
| Residues modulo several primes | On paper: the number of wraps leaks in the same way |
| **Chosen:** the servers propagate the carries with 10 exact truncations | The released words equal those of one table, and old records decode unchanged |

A warm start keeps its file's statistics, so it now sums only the row count. Before, the sums of two
runs differed by exactly those of the bank that had left.
