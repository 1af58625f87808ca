# PROMISE-21: a spare with a full disk blocked a rebuild

**Found by** a model tester of the operator's tools. After 45 s the partition was still being copied to the full
spare, while another was idle.

**Cause.** The choice of a target ignored the reported disk space, and only silence or a drain cancelled a move.

**Fix.** A node whose free space is below its reserve is a target only while no other qualifies, and its move is
cancelled once one does. The leader does not know a replica's size, so a node that is too small gives way only once
the copy has reached its reserve; that case was not tested.

**Test.** `MoveTargetTest.MoveToAFullDiskGivesWayToAnotherTarget` fails without the fix.

**Cost.** None.
