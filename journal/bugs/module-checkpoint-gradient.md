# Activation checkpointing gave wrong gradients

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A module with `torch.utils.checkpoint` ended 29% of its movement away from PyTorch. One that kept a
parameter in a list was off by 6.5%.

**Cause.** `functional_call` substituted the weights only by name, and only during the forward pass.

**Fix.** Both passes put the weights into the module's own parameters. The probe compares outputs and gradients with
those of a second module whose weights are set in place. Eleven other modules kept the digests, fingerprints and scores
of 6bd944d.

**Cost.** Backward passes of one process no longer overlap, which affects the reference's threads. Not timed.

**Test.** `tests/unit/nn/test_torch_modules.py::test_both_passes_use_the_given_weights`.
