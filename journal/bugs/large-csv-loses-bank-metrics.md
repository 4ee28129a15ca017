# `local` stopped a bank that read incumbent scores from a large CSV file

**Found by.** The independent `limits` test.

**Symptom.** With a million rows and multi-line cells, `local` exited with 0, and that bank had no `bank-metrics.json`.

**Cause.** The file was parsed again in the event loop, so no Pong was sent. The orchestrator exited after `--linger`, and `local` stopped the bank.

**Fix.** The file is read at the start, in a child process. A timer sends the Pongs during the scoring, and `local` waits until a replica of each bank
has exited.

**Cost.** `local` waits for the banks' exits.

**Test.** `test_no_data_file_is_read_after_the_start`, and `tests/simulation/test_final_scoring.py`.
