# A cancelled run was released and became finished

**Status.** Fixed.

**Found by.** The independent `agents` and `leads` tests.

**Symptom.** With both servers' agents down, `cancel` succeeded at a bank whose other replica then trained from step 141 to 1,200. The state
changed from `cancelled` to `finished`. `cancel` also succeeded at a bank that already had the model.

**Cause.** A party's machines exchange statements only through the servers' agents, `finished` outranked a cancellation, and `cancel` read
only the run's state.

**Fix.** `cancel` succeeds only once a server's agent has stored it, and is refused on the party's own evidence of a release. The first
final state stays, and a bank reports a model that it got before the stop ([decision](../agent-final-states.md)). Without a server's agent,
no message can reach the other replica, so the command fails and names that remedy ([what remains](unconfirmed-cancellation-shown-as-final.md)).

**Cost.** `cancel` takes one round trip, or 10 s to fail.

**Test.** `tests/unit/agent/test_final_states.py`.
