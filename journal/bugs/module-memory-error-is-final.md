# A short lack of memory in a PyTorch module ended the run

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** One failed allocation in a bank's module was stored as a failed check, which every party had to clear.

**Cause.** Every exception of a module became a range error, so that a server cannot provoke it repeatedly.

**Fix.** A lack of a resource, including the RuntimeError of PyTorch's CPU allocator, is retried as elsewhere.

**Cost.** A server could repeat a guess against a module whose allocations depend on its values. Each attempt is logged.

**Test.** `tests/unit/nn/test_module_memory.py`.
