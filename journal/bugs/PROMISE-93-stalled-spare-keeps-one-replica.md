# PROMISE-93: a stalled spare blocked the rebuild of one of several replicas

**Found by** a model tester of replica moves.

**How it showed.** A node with several replicas died, and `fdatasync` blocked on one of two spares. After 90 s, one partition was still incoming there. The healthy spare had taken the others.

**Cause.** The fix of PROMISE-83 replaced a blocked target only with a node that had fewer replicas than that target, so only an empty node qualified.

**Fix.** If the source is lost, the replacement has the limit of any rebuild: the replica count of the fullest node.

**Test.** `RebuildReplacesABlockedTargetWithASpareThatHasAReplica` in `src/sequencer/membership/move_target_test.cc` fails without the fix.

**Cost.** The replicas can be less balanced after such a rebuild.
