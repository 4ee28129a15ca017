# Workers of a rewound run exited as finished

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** After a finished run was rewound, a worker that started over 10 s before its coordinator exited with status
0, and the run waited for it.

**Cause.** A worker has no chain, so only its coordinator's periodic `Progress` removed its `finished.v1`. The halt
before a rewind usually came first, and `rewind` ignored workers.

**Fix.** A coordinator whose run has not ended sends `Progress` before it announces a halt. `rewind` removes a worker's
`finished.v1`, also with `--run-dir`, and the halt message names the workers. A worker that is told by neither cannot
distinguish this from a restart after the end.

**Cost.** The operator also runs `rewind` on workers that were down at the halt.

**Test.** `tests/cluster/storage/test_finished_run_damage.py::test_workers_of_a_rewound_run_await_their_coordinators`
