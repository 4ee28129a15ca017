# A continued run ignored `eps`, or refused an added value

**Status.** Fixed.

**Found by.** The independent `models` and `leads` tests.

**Symptom.** ADOPT kept the earlier `eps` for up to 15 steps. One added value made a job with wide arithmetic refuse its own state. The
manual promised a longer job's digest also under a decaying schedule.

**Cause.** ADOPT stores a divisor that includes `eps`. The gradient bound fell in its 14th digit with the input width. The first run's
schedule cannot know of the second.

**Fix.** A changed `eps` is refused between two roots. Wide states compare their bounds with a relative tolerance of 1e-9. The manual states
the schedule's condition, because no code can change the steps that the first run has made.

**Cost.** None.

**Test.** `test_adopt_changes_eps_only_at_a_root`, `test_wide_state_continues_despite_a_rounded_bound`.
