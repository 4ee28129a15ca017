# A rotation made a group-readable identity unreadable

**Status.** Fixed.

**Found by.** The independent `operator` test.

**Symptom.** After `keygen --rotate` on a `root:duotrain` identity, the node's next start exited with 2.

**Cause.** Every key file was written with mode 0600.

**Fix.** If another group may read `identity.json`, a new file gets that group and its access.

**Cost.** None.

**Test.** `test_rotation_keeps_the_access_of_the_nodes_group`.
