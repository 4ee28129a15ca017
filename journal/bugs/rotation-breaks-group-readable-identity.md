# Rotation broke a group-readable identity

**Status.** Fixed.

**Found by.** The independent `connection-fixes` test.

**Symptom.** The new key had mode 0640 for its owner, or 0600 under the primary group, and root was refused for `root:duotrain`.

**Cause.** The mode did not follow `identity.json`, and `keygen` judged access like a node.

**Fix.** New files copy its group, access and owner, and root's `keygen` accepts another group.

**Cost.** None.

**Test.** `test_rotated_key_has_the_access_of_its_identity`.
