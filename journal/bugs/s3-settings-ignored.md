# The S3 download ignored a bank's AWS settings

**Status.** Fixed.

**Found by.** The independent `assumptions` and `outside` tests.

**Symptom.** `HTTPS_PROXY` and `AWS_CA_BUNDLE` had no effect, and `AWS_DEFAULT_REGION` overrode `AWS_REGION`. A policy for one prefix was refused. A
wrong certificate and a denied small object counted as an outage, so the silo restarted forever.

**Cause.** Arrow's S3 client reads few of these settings, and reports every failure as text, which a pattern classified. The listing began with
HeadObject on a key outside the prefix.

**Fix.** botocore makes the requests, and its exception types and HTTP statuses classify the failures. A denial of the key or of the prefix counts
only if the other has no object.

**Cost.** botocore is a new dependency. Only the download's child process imports it.

**Test.** `tests/unit/data/test_object_store.py::test_private_ca_and_proxy_are_used`, `::test_aws_region_precedes_the_default_region`,
`::test_policy_may_allow_only_the_prefix` and `::test_failed_download_is_classified_by_its_response`.
