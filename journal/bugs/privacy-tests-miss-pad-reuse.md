# The privacy tests missed a reused pad

**Status.** Fixed.

**Found by.** A review of 6bd944d, with a mutant.

**Symptom.** With the chunk index removed from the row seeds, all 133 privacy tests and 50 simulated schedules
passed.

**Cause.** The privacy tests ran on one host name, which selects chunks of 384 rows and no worker weights,
pacing or direct reveals. The simulation's batch never filled a chunk, and it checked only root seeds.

**Fix.** Each server process of a privacy test has its own loopback host. `tests/support/deployment_branches.py` lists
the branches that several hosts must take. The simulation has chunks of 2 or 4 rows, draws direct reveals, and
shares the key check in `tests/support/key_use.py`. Both suites must detect each mutant of `tests/support/seed_mutants.py`.

**Cost.** None at run time.

**Test.** `tests/cluster/privacy/test_fresh_randomness.py::test_checks_detect_an_incomplete_seed_derivation`,
`tests/simulation/test_mutants.py::test_mutant_is_detected[row_seed_without_chunk]`
