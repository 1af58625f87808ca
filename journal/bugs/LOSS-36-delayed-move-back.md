# LOSS-36: a network delay during a move back deleted the only replica

**Found by** a model tester of the core. The target's link was delayed by 1.5 s just as its old replica expired. The
leader made it the only replica while it deleted its copy.

**Cause.** That of LOSS-8: the leader trusted a report from before the move.

**Fix.** That of [LOSS-8](LOSS-8-move-back.md).

**Test.** `MoveBackTest` in `src/sequencer/membership/move_back_test.cc` sends such reports, and fails without the
fix.

**Cost.** None beyond LOSS-8.
