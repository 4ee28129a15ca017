# A continued run is refused if only one of its two jobs needs the wide arithmetic

**Status.** Fixed, except for a lower `eps` that alone needs the wide arithmetic.

**Found by.** A [further case](../models-elsewhere.md) of the independent `models` test.

**Symptom.** The manual allowed removing `max_grad_norm` and changing `eps`. Among 72 ordinary jobs (three server models, with and without a silo layer, three batch sizes
and four optimizers), 16 of 144 removals and 8 of 72 changes to `eps = 1e-6` were refused. No raise of `max_grad_norm` from 1 to 5 was. The refusal precedes the first step, and names the keys to keep.

**Cause.** Without clipping, Adam can need the wide arithmetic for three hidden layers, and with a larger `eps` it does not. The two formats have different slots, and the servers could not convert them.

**Fix.** The servers plan from the job alone, so the setup's state has the new job's slot count. Wide Adam has five slots, and narrow Adam three.
A map that is linear modulo 2**64 commutes with the seal, so a silo applies it to the sealed slots and each server to its masks. The first step's update then rescales on shares.

| Conversion | Linear map | On shares |
|---|---|---|
| Adam, narrow to wide | Two digits of 0 are added | The digits are carried and shifted, also between two wide jobs |
| Adam, wide to narrow | The top two digits become one word, and the lowest is dropped | The squares round up, by under 6 of the new units in their root |
| SGD | None | The velocity is shifted and clamped |

The setup's size and the verification of sealed states did not change. A first version required a unit 2**16 times coarser, which loses nothing. That still refused every raised `eps`,
because the momentum also limits the wide unit. The limit is now 2**14.

A grid had four server models, with and without a silo layer, three batch sizes and five optimizers. Among its pairs of jobs with a wide one, all 171 removals of `max_grad_norm`
and every raise of `eps` are accepted. So is a lower `eps` between two wide jobs.

**What remains.** A lower `eps` is refused if only it needs the wide arithmetic, as in 21 of 72 changes from 1e-6 to 1e-8. That job is wide because the narrow resolution is too coarse for it,
and the stored state has that resolution, so no conversion can meet the tolerance. An exact conversion was tried, after 400 steps with gradients from 1e-9 to 1e-4.
From resolutions of 7.5e-9 and 6e-8, the next update was up to 0.10 and 1.1 times `lr` from PyTorch's.

**Cost.** Some rounds in the first step of such a run.

**Tests.** `test_continued_run_may_change_its_need_for_the_wide_arithmetic`, `test_sealed_state_is_converted_between_the_narrow_and_the_wide_arithmetic` and
`tests/unit/nn/test_optimizer_conversion.py`. `test_continued_run_may_lower_eps_below_the_resolution_of_its_state` is expected to fail.
