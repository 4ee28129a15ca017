# An export could not be repeated after a rewind to its parent

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A private release without a departed bank was rewound and repeated. The orchestrator announced it, but the
helper waited for that bank. Reading the gate showed a second case: under `defer`, a bank with the rewound export was
refused the validation that had preceded it.

**Cause.** `needs_every_silo` held for any rewound release, and `check_delivery` did not recognize the export's parent.

**Fix.** An export needs no absent bank if every known rewound release has the head as its parent. That parent may be sent.

**Why it is sound.** The parent's hash fixes the weights, so these records show a model that was already released. Any
other head, from whichever backup, keeps the wait, as does a server that knows no rewound release. Each server compares
its own chain. An absent bank or replica with yet another model is refused this one when it connects.

**Cost.** None.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_release_without_a_bank_is_repeated_after_a_rewind` and
`test_export_is_repeated_after_a_rewind_to_its_validation_under_defer`
