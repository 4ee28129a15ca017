# `synth` wrote other rows on another processor

**Status.** Fixed.

**Found by.** A reading of the manual of 0c1e8b0.

**Symptom.** One million rows of `fraud-team` had three different hashes with NumPy's AVX-512, AVX2 and baseline kernels.

**Cause.** NumPy selects `exp`, `sinh` and `power` by instruction set.

**Fix.** They come from `ring/exact_math.py`, and the three hashes are equal. The job's first line names version 2 of the data, so `synth` refuses an earlier release's directory
instead of replacing the rows of a stored run.

**Cost.** Values differ from earlier releases' in their last bits, so the digests in this journal need the data of their own commit. One run each took 2.64 s of processor time, against 2.53 s.
NumPy's random distributions still call the C library.

**Test.** `test_rows_do_not_depend_on_the_rounding_of_the_processor`, `test_rows_do_not_depend_on_the_instruction_sets_of_numpy` and `test_data_of_an_earlier_release_is_never_overwritten`.
