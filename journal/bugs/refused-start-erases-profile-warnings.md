# A refused start erased a finished run's data warnings

**Found by.** The independent `user` test.

**Symptom.** After a start with the wrong data, and another with the right data, `report` had lost its comparison with the other banks, without a
note.

**Cause.** The scan overwrote `profile.json` before the table's digest was compared, and only a session can rebuild the comparison.

**Fix.** A profile of other files than the run's is only logged. The file is written durably, and `report` says if it lacks the comparison.

**Cost.** Two durable writes in a thread at a silo's start.

**Test.** `test_profile_of_another_run_is_omitted_and_refused_files_do_not_replace_it`.
