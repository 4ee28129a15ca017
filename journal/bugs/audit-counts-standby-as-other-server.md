# `audit` took one server's two coordinators for both servers

**Found by.** The independent `leads` test.

**Symptom.** It printed "Checked 2 server log(s)" without the helper's evidence, and omitted that the servers were not compared.

**Cause.** It counted chains.

**Fix.** It counts their parties.

**Cost.** None.

**Test.** `test_restored_directory_is_no_second_server_and_shares_only_the_start_of_its_seeds`.
