# The audit concluded more than its evidence showed

No forged signature or altered weight passed. These cases did, with valid signatures or none. Their tests are in tests/unit/cli/test_signed_evidence.py.

| Evidence | Wrong conclusion | Fix |
|---|---|---|
| A server signs another job hash, run ID or setup hash beside its true log | Verified, under the server's identifiers | Every statement and every log's first record must name one run |
| Last month's files, with a consortium file that has this month's `run.id` | Verified | The file's ID counts as one more statement |
| The banks' files from an earlier release, with the servers' current logs | Verified, and `--model` accepts the earlier model | A later export in any log prevents both |
| The verification of an evaluation | Verified, for any model file | A warm start without a step is never verified. Other warm starts print the hash of their file |
| A model file without its module fingerprint, which disables the check of the code | It is the released model | The fingerprint must be a bank's |
| One server's file from mid-run, or two of the other server's | The report: both logs have the same steps | Each of two parties needs an authenticated log of full length |
| Unsigned files | The report: the file is the released model | Not shown |

Evidence that all parties wrote before a rewind first kept passing, as a true account of the run at that time. But the audit then called a discarded
model verified, although the `--consortium` file named the rewind. A head with a lower `rewind_count` is now a finding, unless it is the `rewind_hash` or lies in a
current log. With the consortium file of that time, the evidence still passes.
