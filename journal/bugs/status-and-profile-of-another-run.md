# `status` and `report` showed another run's metrics and profile

**Symptom.** `status` showed the metrics of any `result.json`. `report` showed any `profile.json`, also the one that a silo
writes when it starts with a changed file, which the run then refuses.

**Cause.** Nothing compared these files with the run.

**Fix.** `status` shows only a result that is the verified output of the silo's head, or in a local run of a server's last
record. The profile stores the table digest and the setup record's hash. `report` omits it if either differs, and adds a note
if one is unknown, as in a profile of 0.2.0. A first version still restored another run's baseline at each start, and a
finished silo never replaces it, so the remedy did not work. The start now drops that baseline.

**Tests.** `test_status_omits_the_metrics_of_another_run`,
`test_profile_of_another_run_or_of_refused_files_is_omitted_until_a_restart`
