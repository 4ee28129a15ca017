# The setup compared no warm-start digest

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With one bank on another warm-start file, a run could train on a mixture of two models, release
that bank's server layers with `--steps 0`, or release a first sum whose difference from the next run's
isolates that bank's rows.

**Cause.** The job hash omits the file, because the servers must not have it. The first comparison came with
the first rows, after their sum was released, and covered only banks with rows.

**Fix.** Each subscription carries a tag of the file, keyed with both servers' silo keys. Neither coordinator
lets the setup begin until every bank has the same tag. Banks outside the largest group exit with an error,
and the others wait. A resumed run compares the tags too, and halts if an earlier release committed its setup
with different files. An unkeyed digest in the greeting would also serve `check`, but would let a server
confirm a guess of the earlier model.

**Cost.** The servers learn which banks have equal files. `check` cannot detect the difference.

**Test.**
`tests/cluster/admission/test_shared_inputs.py::test_bank_with_another_warm_start_file_is_refused_before_the_setup`.
