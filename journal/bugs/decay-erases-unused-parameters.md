# Weight decay erased the weights that a module froze

**Status.** Fixed.

**Found by.** The independent `models` test.

**Symptom.** With Adam and `weight_decay = 1e-5`, an encoder under `torch.no_grad()` fell from a norm of 2.15 to 0.002 in 150 steps.

**Cause.** A gradient of `None` became zeros, to which the optimizer added the decay.

**Fix.** A module's description lists the parameters that a backward pass does not reach, and says whether it reaches the inputs. The
optimizer leaves those parameters, and every parameter before detached inputs, unchanged in a step in which their summed gradient is zero.
The test of the sum keeps a `torch.cond` branch trainable that the probe did not take. A refusal was rejected, because this is the usual way
to freeze an encoder. Stored runs keep their rule.

**Cost.** Such a job copies those parameters' state, and encodes its weights a second time, in each step.

**Test.** `test_weight_decay_changes_only_parameters_with_a_gradient`.
