# A replica could not get a second model to which every bank had consented

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A replica with a rewound model missed the release of the job's last step. It was refused, even when every
bank connected with consent, as the error advised.

**Cause.** Consent lasted for one session, and a finished silo gets `Finish` before it joins one.

**Fix.** When a coordinator sends a second model with every bank's consent, it stores the hash of that model's step
record in `rewound-releases.v1`. That model then needs no absent bank. A connected replica without consent still vetoes.

**Why it is sound.** Each coordinator stores only what the banks' own hellos told it, so a deviating peer adds nothing. The
hash fixes the weights, so after any restore the consent covers that model or none.

A server that has lost the file, or saw no rewound release at that time, asks again. Taking the peer's word would let one
server consent for the banks. So each coordinator process also counts a bank whose own hello had consent and the hash of
the chain's export, unless the newest hello of any of its replicas lacked consent. A finished silo of a private job that
consents connects to the helper first, because the orchestrator ends it at once.

**Cost.** If the helper is down, such a silo contacts the orchestrator up to 10 s later.

**Test.** `tests/cluster/releases/test_rewound_releases.py::test_late_replica_gets_a_second_model_to_which_every_bank_consented`,
`test_finished_banks_can_repeat_a_consent_that_the_servers_lack` and
`test_finished_bank_allows_a_second_model_only_with_the_consent_flag`.
