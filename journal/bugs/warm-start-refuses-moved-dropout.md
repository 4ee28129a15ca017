# A warm start refused a dropout layer before a layer with weights

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** The error said that the job has no layer for `silo.2.bias`, although the manual lets dropout change.

**Cause.** A tensor's name has its layer's index, which counts dropout layers.

**Fix.** The file's layers with weights are paired with the job's in order, and their tensors are renamed. A `torch`
module is refused at another index, with that cause, because the index seeds its factory and so its constants.

The first version paired modules without parameters too, so some stored runs no longer resumed, as an independent
test showed. It could also call a factory that only the file named. Tensors are now renamed only if one lacks
its layer, and then all modules must keep their indexes.

**Cost.** None.

**Test.** `tests/cluster/continued_runs/test_warm_start.py::test_dropout_may_change_before_a_layer_with_weights`
