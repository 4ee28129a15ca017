# A warm start refused a dropout layer before a layer with weights

**Status.** Fixed.

**Found by.** The independent `connectors` test.

**Symptom.** The error said that the job has no layer for `silo.2.bias`, although the manual lets dropout change.

**Cause.** A tensor's name has its layer's index, which counts dropout layers.

**Fix.** The file's layers with weights are paired with the job's in order, and their tensors are renamed. A `torch`
module is refused at another index, with that cause, because the index seeds its factory and so its constants.

**Cost.** None.

**Test.** `tests/test_warm_start.py::test_dropout_may_change_before_a_layer_with_weights`
