# The refusal of a numeric period named the wrong remedy

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A monthly pandas period got advice on thousands separators. The changelog omitted this refusal, and those of weekly periods and
of an unquoted listed `NA`.

**Cause.** The period was converted to text before the number parser saw it.

**Fix.** The error names the type and its frequency. The changelog lists all three.

**Cost.** None.

**Test.** `tests/cluster/compatibility/test_upgrade_steps.py::test_refusal_of_a_numeric_period_names_its_type`.
