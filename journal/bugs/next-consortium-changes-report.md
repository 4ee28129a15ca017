# Next month's consortium file made last month's report say "Do not rely on this run"

**Found by.** The independent `leads` test.

**Symptom.** The file at the same path had another run ID and lacked a bank, whose signature was then invalid.

**Cause.** The default file was used without comparing its `run.id`.

**Fix.** A default file of another run is ignored, and with signed evidence the command asks for `--consortium`. Two runs without IDs cannot be told
apart.

**Cost.** None.

**Test.** `test_consortium_file_of_the_next_run_is_not_the_default`.
