# A warm start accepted other layers

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With `dropout` in place of `relu`, average precision fell from 0.82 to 0.53 at step 0, with exit status 0.

**Cause.** Only tensor names and shapes were compared, and a ReLU has no tensor.

**Fix.** The setup is refused if the layer lists differ, or if only one of the two losses is `mse`. Dropout and the
choice of `bce` or `focal` change no score, so they may still differ.

**Cost.** None.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_other_layers_with_the_same_tensors_are_refused`.
