# A continued run is refused if only one of its two jobs needs the wide arithmetic

**Status.** Open.

**Found by.** A [further case](../models-elsewhere.md) of the independent `models` test.

**Symptom.** The manual allowed removing `max_grad_norm` and changing `eps`. Among 72 ordinary jobs (three server models, with and without a silo layer, three batch sizes
and four optimizers), 16 of 144 removals and 8 of 72 changes to `eps = 1e-6` were refused. No raise of `max_grad_norm` from 1 to 5 was. The refusal precedes the first step, and names the keys to keep.

**Cause.** Without clipping, Adam can need the wide arithmetic for three hidden layers, and with a larger `eps` it does not. The two formats have different slots, and the servers cannot convert them.

**Not built.** A conversion of the sealed slots on shares is possible. It changes the setup, the state's size and the verification of sealed states, and was not attempted.

**Test.** `test_continued_run_may_change_its_need_for_the_wide_arithmetic`, which is expected to fail.
