# The upgrade's advised rewind discarded confirmed steps in silence

**Found by.** The independent `leads` test.

**Symptom.** A private run of 0.2.0 had one rewind. At the upgrade, both servers were restored from backups that lacked 40 steps. The halt mentioned only the old rewind, and its command made the run replace those steps.

**Cause.** The servers asked for `run.rewind_count` before they had compared any bank's head, and the new count then excused every head.

**Fix.** They ask only after each bank's head has been compared, so a loss halts first with `The servers lack record`. If a bank stays away for `--absence-timeout`,
the message names it and says that the command accepts the loss of any later step that it saw. Waiting for ever would stop a run whose bank has left. A run with an unused approval takes the same path.

**Cost.** That one halt comes after the banks have connected.

**Test.** `test_rewind_for_an_earlier_version_hides_no_later_loss` in `tests/cluster/releases/test_rewound_releases.py`.
