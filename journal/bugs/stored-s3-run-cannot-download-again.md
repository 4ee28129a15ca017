# A 0.3.0 run could not download its table again

**Status.** Fixed.

**Found by.** The independent `input-fixes` test.

**Symptom.** Without its cache, the bank's data differed from the run's.

**Cause.** The new download had the options file, which the run began without.

**Fix.** Earlier runs and models ignore the options file of an S3 copy.

**Cost.** Their warm starts need local files to use date formats.

**Test.** `test_earlier_run_or_model_ignores_the_options_object`.
