# With msgspec 0.19, a text file named `manifest` was an internal error

**Status.** Fixed.

**Found by.** The independent test of the fixes to tables.

**Symptom.** A table beside such a file ended with "report this as a bug". The handler for a damaged Databricks commit marker had the same gap.

**Cause.** Both handlers caught `ValueError`. In 0.19, the oldest supported version, `msgspec.DecodeError` is no subclass of it.

**Fix.** They name `msgspec.DecodeError`.

**Test.** `test_marker_of_another_format_needs_no_value_error_from_msgspec`.
