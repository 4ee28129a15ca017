# An interrupted repair replaced a restored database

**Found by.** Reading the code.

**Symptom.** A server was killed just before it installed a repaired database. If a backup was then copied into its directory, the next start moved the backup to `damaged/`.

**Cause.** Start-up installed any `replacement/complete.sqlite`.

**Fix.** A new process installs it only if `chain.sqlite` is missing, which means that the old database has already moved.

**Cost.** A server that is killed in that moment repeats the repair.

**Test.** `test_a_leftover_replacement_is_installed_only_without_a_database`.
