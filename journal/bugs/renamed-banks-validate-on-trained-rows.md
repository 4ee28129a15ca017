# Renamed banks were validated on trained rows

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With every bank renamed, one more bank and a higher `validation_fraction`, 255 of 398 validation rows had
been trained on. Banks of equal size that changed their order of name got each other's holdout.

**Cause.** The check of the fraction covered only banks that kept their name. Equal row counts were paired by name
without any confirmation.

**Fix.** The check covers renamed banks. If several pairings are possible, the row fingerprint must confirm the chosen
one, and the run is refused where it cannot because a bank has left. Refusing every ambiguous pairing was rejected,
because renaming all banks of a pilot with equal tables is ordinary use.

An independent test showed that this missed files of 0.1.0, which have no fingerprint. For those, an
ambiguous pairing is refused, and so is a renamed bank whose offset has changed.

**Cost.** Replacing banks by new ones of exactly their size is refused if several pairings are possible. `verify`
refuses such a run that 0.2.0.dev1 or dev2 began.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_higher_fraction_is_refused_if_every_bank_has_a_new_name` and
`test_new_names_that_match_another_bank_of_equal_size_are_refused`
