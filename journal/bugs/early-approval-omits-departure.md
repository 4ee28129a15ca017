# An amendment stayed pending if one party approved it before removing a departed bank

**Status.** Fixed.

**Found by.** The independent test of the agents' fixes, before 0.4.0.

**Symptom.** That party's second `approve` printed `Approved`, and `waiting_for` still named the departed bank.

**Cause.** A repeated approval was never signed, so none stated the departure.

**Fix.** `approve` signs again if the amendment is pending and a further bank has left the consortium file.

**Test.** `tests/unit/agent/test_lost_machines.py::test_party_that_approved_before_the_departure_can_approve_again`.
