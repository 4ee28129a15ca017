# Clock skew halts a rewind that every party has approved

**Status.** Fixed by [the run table](../run-table.md). The text below describes release 0.2.0.

**Found by.** An independent test.

**Symptom.** With the helper's clock 10 minutes behind, a run's first rewind halted after every party had approved, and
again after they repeated that. With the helper's clock a day ahead at one rewind, a second rewind halted although all
clocks were then correct. The error says only to run `duotrain rewind`.

**Cause.** `excludes_head` compared a silo's `head_time` with each server's `approved_at`, even if no earlier loss existed.
`_select_newest` preferred a copy with a future time to the server's own new `rewind.v1`.

**Fix.** Before a halt, both servers store the refused head's hash in `rewind-history.v1`. `ChainProbe` carries it, because
the halt can stop the peer before the silo connects there. `duotrain rewind` copies those hashes into the approval, which
covers them without a comparison of times. It also copies the rank of the server's previous approval, and so replaces one
with a future time. A head that was never presented still needs the clocks. If they exclude it, the error names the server
and the difference, and the next approval covers it. So with a wrong clock, each distinct head can cost one more halt.

**Why it is sound.** A hash that a server stored before an approval is of a record that existed before it. The hashes are in
the approval and under its tag, so no restore, later refusal or deviating peer adds one to an old approval.

**Rejected designs.** Advancing the approval's time past the refused head's or the previous approval's would let one wrong
clock extend it over a second loss. Covering every head until the next commit would do the same for a backup from before that commit.

**Cost.** A new file, a suffix in a server's `rewind.v1`, and a new field in `ChainProbe` and `RewindApproval`. A halt waits for
one file replacement on each server. A server whose disk is full at the halt stores no hash, so its clock decides.

**Test.** `tests/unit/commit/test_silo_head.py::test_restoring_both_servers_halts_until_the_table_approves`
