# `report` showed the metrics of rewound steps

**Status.** Fixed.

**Found by.** Two independent tests.

**Symptom.** Beside the model of step 30, the report showed the metrics of the abandoned step 100.

**Cause.** `validation.jsonl` was only ever appended to.

**Fix.** Before it uses a rewind's approval, a silo moves all entries to `validation-before-rewind.jsonl`. The
replay restores those that the chain still has, with their own metrics.
The first version still subscribed with the moved entries, so those before a checkpoint never came back. The
wide simulation found that.

**Cost.** One replay of every validation after a rewind.

**Test.** `tests/cluster/releases/test_released_model.py::test_rewind_replaces_the_abandoned_model_and_validations`
