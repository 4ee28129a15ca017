# A bank accepted `mode = "plaintext"` without any option

**Status.** Fixed.

**Found by.** A review of 6bd944d.

**Symptom.** One line in a job file that another party wrote made a bank send its activations and labels to
the orchestrator in the clear.

**Cause.** The job hash ensured only that all parties had the same mode. Nothing asked the bank's operator.

**Fix.** `silo` and `check` refuse that mode before any connection, unless the bank passes
`--allow-plaintext`. `local` passes it, because its operator holds every bank's file.

**Cost.** A deployment in plaintext mode needs the option at every bank.

**Test.** `tests/unit/cli/test_plaintext_consent.py::test_plaintext_mode_needs_its_own_option`
