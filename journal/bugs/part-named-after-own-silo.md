# A part file with its own silo's dotted name was refused

**Status.** Fixed.

**Found by.** A lead of an independent test.

**Symptom.** `bank.de/bank.de.0.parquet` beside a silo `bank` was refused as that silo's file. 6bd944d read it.

**Cause.** The check removed suffixes from a part's name past the name of its own silo.

**Fix.** It stops at the length of that name. Stopping only at the name itself missed `bank.de-0.parquet`.

**Cost.** None.

**Test.** `tests/unit/data/test_files.py::test_parts_may_have_a_silo_name_that_extends_another`
