# `audit` ignored an unconfirmed record that conflicts with a confirmed one

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The audit passed although only one server held the last record.

**Cause.** The unconfirmed record counted toward the chain's length, but was not compared.

**Fix.** It is compared wherever the other server has confirmed that index.

**Cost.** None.

**Test.** `tests/unit/audit/test_audit.py::test_an_unconfirmed_record_that_conflicts_with_a_confirmed_one_is_found`
