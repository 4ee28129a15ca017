# A release after few steps gives the banks a gradient without consent

**Status.** Fixed in 0.3.0; [release-step.md](../release-step.md) has the design, the tests and what remains. The rest describes 0.2.0.

**Status in 0.2.0.** Open.

**Found by.** An independent test.

**Symptom.** In a job of 2,000 steps without consent, one bank put an extreme row into the second batch. The range error advised
`--steps 1`, and the operators followed it. The difference between that model and the initial weights gave other banks' fraud rows
with a cosine of 0.99. After 60 steps the cosine was 0.72, and that of unrelated rows up to 0.50.

**Cause.** The initial weights follow from the job, or from a warm-start file that every bank has. The release policy counts them as
no model, and only the two servers approve an early end.

**Fix.** None; these options were considered and not built. Requiring every bank's consent for any early end would close it, but
`--steps N` without consent is documented since 6bd944d, and is how a private run keeps its model after a range error or a bank's exit.
A minimum step has no safe value without differential privacy. A bank's approval of one step needs a new option, and a rule for an absent bank.
Below step 100, the range error now cautions against the release.

**Cost.** None.

**Test.** Expected to fail: `tests/cluster/releases/test_release.py::test_model_of_step_1_is_not_released_without_consent`
