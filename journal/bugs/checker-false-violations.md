# The promise checker failed two kinds of correct run

**Status.** Fixed.

**Found by.** An independent review of the manual.

**Symptom.** It reported a commit without a bank after a coordinator's restart, although that bank was deferred. It also
rejected `rewound-releases.v1`.

**Cause.** The checker has its own copy of each rule and format, and two fixes of the product had not updated it.

**Fix.** `check_absences` exempts a bank that the last step deferred, and the file's type has the recipients.

**Cost.** None.

**Test.** `tests/cluster/faults/test_checker.py::test_run_under_faults_passes_and_each_corruption_fails` and
`test_scanner_finds_planted_plaintext`
