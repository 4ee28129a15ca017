# Next month's consortium file made last month's report say "Do not rely on this run"

**Found by.** The independent `leads` test.

**Symptom.** The file at the same path had another run ID and lacked a bank, whose signature was then invalid.

**Cause.** The default file was used without comparing its `run.id`.

**Fix.** A default file of another run is ignored, and with signed evidence the command asks for `--consortium`. Two runs without IDs cannot be told
apart in general: a stored hash of the file would reject every amendment after a node's last start. So a default file without an ID gives a finding
only if the evidence identifies it, by the file's hash in the rejected statement or by its `rewind_hash` in a log. Otherwise the command asks for
`--consortium`, and exits with 2.

**Cost.** Without run IDs, some true findings appear only after the user has passed `--consortium`.

**Test.** `test_consortium_file_of_the_next_run_is_not_the_default`, `test_consortium_file_of_the_next_run_without_a_run_id_is_not_the_default`
and `test_rewind_of_the_next_run_without_a_run_id_is_no_finding`.
