# Zero-padded thousands were read as decimals

**Status.** Fixed.

**Found by.** The independent test of clients and connectors.

**Symptom.** A CSV column with the number format `000,000` was read 1,000 times too small, without a message: `037,053` was 37.053.

**Cause.** A number counted as ambiguous only if its first digit was not 0, so a padded one decided the file's decimal mark.

**Fix.** Only a single 0 before the mark, as in `0,125`, decides it. An earlier run or model keeps its reading.

**Cost.** A file whose only marks are in padded numbers with exactly three decimals is refused, like one without the padding.

**Test.** `test_padded_thousands_do_not_show_the_decimal_mark`.
