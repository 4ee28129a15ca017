# GCC 9 could not build the package

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** `vector.h` failed to compile.

**Cause.** GCC has `_mm256_loadu2_m128i` only from version 10 on.

**Fix.** Two loads and an insertion replace it.

**Cost.** None expected; GCC 10 defines the intrinsic in the same way.

**Test.** `tests/unit/ring/test_build.py::test_kernels_compile_without_the_intrinsics_of_gcc_10`, and the finder's script
with GCC 9.5
