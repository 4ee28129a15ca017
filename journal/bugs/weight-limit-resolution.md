# A large weight_limit rounded the server weights without a message

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The first gradient of 12-512-1 missed the stated tolerance 1.5 times at a `weight_limit` of 1,024, and was
87% off at 65,536.

**Cause.** Products use `20 - log2(weight_limit)` fraction bits. Neither the planner nor the random jobs considered
that.

**Fix.** A new run with a limit above 512 is refused, and no error advises one. Up to 512, the stated tolerance has the
factor `weight_limit / 32`. Without that factor, 512-128-64-1 with `mse` would have to be refused at 128 (2.1 times the
tolerance, for an error of 0.26%), and warm starts after a range error have needed 256 and 512.

**Cost.** The tolerance for limits from 64 to 512 is 2 to 16 times wider than first stated. No digest changes, and
stored runs resume.

**Test.** `tests/unit/nn/test_precision_settings.py::test_only_a_new_run_is_refused_for_its_weight_limit`.
