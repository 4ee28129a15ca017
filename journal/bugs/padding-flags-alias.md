# The comparison of leading zeros missed ten zeros, and refused a prefixed hash

**Status.** Fixed.

**Found by.** An independent test of the fix for [code spellings](codes-of-two-banks-merge.md).

**Symptom.** One bank's `000000000012345` and another's `12345` were one category without a message. `0012345678901234` beside `0x0012345678901234`, which are one hash, ended the run.

**Cause.** The flag was the count of zeros modulo 10, so ten zeros counted as none. So did any count after a prefix.

**Fix.** An unpadded number has a flag of its own, and the zeros after `0x` or `\x` count.

**Cost.** Two paddings of one number that differ by exactly 9 or 18 zeros share a flag.

**Test.** A case each in `test_distinct_codes_of_two_banks_are_distinct_categories` and `test_codes_without_a_second_reading_are_accepted`.
