# The API raised a plain `OSError` for an inaccessible path

**Status.** Fixed.

**Found by.** The independent `clients` test.

**Symptom.** A name of 300 characters gave an `OSError` from seven functions, where the commands print one line.

**Cause.** Only the command line translated an `OSError` that escaped.

**Fix.** The command line and every API function use `translate_path_errors`.

**Cost.** A callback's own `OSError` with a path is translated too, and stays available as `__cause__`.

**Test.** `tests/unit/cli/test_api_errors.py`.
