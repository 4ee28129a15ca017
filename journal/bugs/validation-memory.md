# A validation needed many times a step's memory

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** With 14 banks at batch 256, a worker needed 155 MB for steps and 939 MB for the validation. Under
a 700 MB limit the run trained to its end and never released.

**Cause.** Each route had 8 chunks in progress, whatever the batch size, and every silo has a route. These
16,128 rows took about 7 words per hidden unit.

**Fix.** `plan_chunks` divides one batch, or 64 MB per worker if that is more, among all routes. It lowers the
window first and then the chunk size, except for a `torch` job, whose results may depend on that size. The
same validation now peaks at 231 MB. A window at the worker was rejected: both servers would need one order of
tasks, in which a paused bank blocks the others.

**Cost.** Validations of wide server layers or many banks overlap fewer round trips. Speed was not measured.

**Test.**
`tests/unit/silo/test_backpressure.py::test_validation_material_in_progress_does_not_grow_with_the_route_count`.
