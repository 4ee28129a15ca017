# Bugs that the manual of 0c1e8b0 stated as limits

**Status.** Fixed for the export. The other limits have entries of their own, such as [an emptied bank's replay](large-tables-exceed-disk-and-replay-targets.md)
and [ONNX's notations](onnx-marks-scored-notations.md).

**Found by.** A reading of the journal and the manual of 0c1e8b0.

An export of large sparse tables blocked a bank's event loop for 10 s. Since 72f16f45 a thread writes it, which
`test_export_does_not_block_the_event_loop_of_a_bank` shows on a small model. Commits still pause for an export.
