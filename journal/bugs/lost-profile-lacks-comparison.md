# A finished silo could not rebuild its profile's comparison

**Found by.** The list of known issues, which names no finder.

**Symptom.** After the loss of `profile.json`, a finished silo wrote a profile without the consortium's statistics and the warnings about them.

**Cause.** They come from the setup record, which only the servers store. A short run has no snapshot, and the model file lacks the sums.

**Fix.** The silo stores the comparison in `comparison.v1`, with the table digest and the setup hash, and rebuilds the profile from that file and its data.
A directory of 0.3.0 gets the file from `profile.json` at its next start. If both files are lost, `report` still says that the comparison is missing.

**Cost.** One small file, written once per run. It has nothing that `profile.json` lacks.

**Test.** `test_finished_silo_rebuilds_its_profile_without_the_servers`
