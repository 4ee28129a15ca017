# A long dotted key computed for minutes

**Status.** Fixed.

**Found by.** The independent `limits` test.

**Symptom.** `hash` on a job file of 400 KB was stopped after 20 s, and would have needed about 150 GB.

**Cause.** `tomllib` is quadratic in a key's parts, and only an agent's assessment had limits.

**Fix.** One function parses every TOML file, and refuses 17 parts. The agents' CPU and memory limits for parsing are deleted.

**Cost.** A comment or string with 17 dotted words in a row is refused too.

**Test.** `test_long_dotted_key_is_refused`.
