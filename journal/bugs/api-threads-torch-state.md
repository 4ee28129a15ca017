# API calls in threads gave wrong scores and changed PyTorch's state

**Status.** Fixed for new runs by [captured graphs](../captured-modules.md). [Stored runs](../../docs/compatibility.md#pytorch-modules) keep the rules of their release. The rest describes 0.2.0.

**Status in 0.2.0.** Fixed for concurrent API calls. Open for the caller's own PyTorch work in another thread.

**Found by.** An independent test.

**Symptom.** Of 400 calls of `predict_file` in three threads, about 5 gave wrong scores and 180 a false refusal. The
default dtype stayed float64.

**Cause.** A factory runs with the process's default dtype and generator replaced, and there was no lock.

**Fix.** One lock covers those settings, and only the CPU's generator is seeded. The probe compares the values of two
modules, so another thread's draw gives a refusal and no wrong constant.

A thread outside duotrain still sees float64 and the seeded generator while a factory runs. A prototype passed the dtype and a
private generator through a thread-local `TorchFunctionMode`. It gave the same weights for `Linear`, `Embedding` and
`TransformerEncoderLayer`, but other weights for a factory that uses `torch.manual_seed`, `torch.get_default_dtype`,
`torch.Tensor(3, 3)` or `torch.arange(4) / 3`. The mode does not see the first two calls, so it cannot fall back to the
process's settings either, and such a factory's stored runs would not resume. It was dropped. A child process cannot return a
module that does not pickle, and was not built.

**Cost.** Modules of one process run one at a time. Not timed.

**Test.** `tests/unit/nn/test_torch_modules.py::test_concurrent_calls_give_equal_scores_and_restore_the_settings`. The open
case is `test_factory_call_does_not_affect_a_thread_of_the_caller`.
