# LOSS-37: cutting off the target of a move back deleted the only replica

**Found by** a model tester of the operator's tools, independently of LOSS-36. The target was cut off for 2 s within
a second after its old replica had expired.

**Cause.** That of LOSS-8: the leader trusted a report from before the move.

**Fix.** That of [LOSS-8](LOSS-8-move-back.md).

**Test.** `MoveBackTest` in `src/sequencer/membership/move_back_test.cc` sends such reports, and fails without the
fix.

**Cost.** None beyond LOSS-8.
