# A constant from a module's first call was float32

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A model and a run of 6bd944d were refused with `computes other values`, although the module was unchanged.

**Cause.** The first call tried the default dtype float32, and the module cached its constant in it. In 6bd944d that
call ran under float64.

**Fix.** Both probed modules make their first calls under float64. That alone would accept a module that initializes its
weights from its first batch, so the first two outputs are compared.

**Cost.** Six more calls per probe. Such a module's fingerprint can differ from that of 0.2.0.dev1 and dev2.

**Test.** `tests/unit/nn/test_lazy_constants.py`
