# The float64 loss on shares

This entry describes release 0.2.0. The [integer loss](integer-loss.md) has replaced this design.

## Problem

A bank's own logits [reveal other banks' rows](bugs/logits-without-consent.md). The servers must therefore compute the loss
gradient, and get the integers of the bank's float64 loss, so that digests stay and stored runs resume.

## Options

| | Fourier series | Piecewise linear | Float64 on shares (chosen) |
|---|---|---|---|
| Integers | The same, with a fallback | New | The same |
| Rounds for `bce` | 10 | 7 | 377 |
| Material per row | 3.1 KB | 1.4 KB | 24 KB |
| Opened | Whether a row needs the fallback | Nothing | Nothing |

The first two were [measured earlier](integer-loss.md). The series is exact only outside an error margin, which
is tested and not proved. A row inside it needs an exact fallback that hides the logit, and that fallback is the third option.
The series would only have made it rare, and with three drawbacks:

- Its margin grows with the gradient's scale. A model without a hidden layer has 44 fraction bits, so by estimate one row in
  2,000 falls back, which is most steps.
- The flag must reach the servers and a bank, and it depends on the weights.
- A server that alters its shares could turn the flag into a test of a logit, and the fallback would repair the step. That is
  the [range check oracle](bugs/range-check-oracle.md) again.

Keeping the old path while every bank consents was not built. It would make the path depend on a flag that can change between
attempts, and `local` and most tests would never run the new one. A job that needs consent anyway keeps the old path.

## Method

A double is a shared mantissa and exponent. Every function uses only the engine's operations, so the plain engine runs it too.

- **Products** use limbs of 29 bits. `estimate_shift` splits a word in one round, without the carry. The low limb absorbs
  that error, so no result depends on it.
- **Rounding to even** is the sum of two floors. The candidates for each possible exponent are computed side by side. Both are
  equal near the boundary between two exponents, so an estimate may select.
- **Horner's method** takes about 230 of the rounds. Interval arithmetic bounds each partial sum to two exponents, which avoids
  the alignment and normalization of a general sum.
- **The division by `unit`** multiplies by the owner's reciprocal of 82 bits. A quotient by a small integer is never near a tie.
- **Margins are clamped at 88.** Beyond that, the scaled gradient changes by less than the dither's last bit. Only a dither of
  exactly 0 shows where float64 underflows, and the owner finds that bound by bisection.

The exponent is unbounded, so there are no subnormal numbers. With a dither of exactly 0, which one row in 2^53 has, a
subnormal `mse` target or focal `alpha` could round differently.

The bank's check of the row limit became a range check on shares, so nobody learns which bank has the row. The reference still uses the
processor's float64, so it is an independent oracle for every cluster test.

`cross_entropy` was not built. Its sum of exponentials keeps the effect of terms beyond the clamp, and its validation has a
histogram per class.

## Cost

At first `local` ran 65 steps per minute with `bce`, 23 with
`focal` and 149 with `mse`, because the default numbers of workers and executors counted only the layers. Counting the loss
gave 165, 69 and 251.
