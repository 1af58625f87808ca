# PROMISE-83: a spare with a stalled disk blocked a rebuild

**Found by** a model tester of the operator's tools.

**How it showed.** With `fdatasync` blocked on one of two spares, a dead node's replica was still incoming there after 60 s, and the other spare was idle.

**Cause.** A move was cancelled only if its target was silent, or short of memory or disk space.

**Fix.** The leader cancels a move whose target has reported for 15 s that it cannot advance, if another target qualifies, and prefers other targets for 5 minutes.
A copy always reported progress; it now stops doing so once its disk has stored no batch for 30 s.

**Tests.** `BlockedTargetGivesWayOnlyToAnotherOne` in `src/sequencer/membership/move_target_test.cc` fails without the fix, and `SlowTargetKeepsItsMove` is its control.
`CopyOnABlockedDiskReportsNoProgress` covers the copy.

**Cost.** A copy whose disk takes over 30 s for one batch loses its lease on the sequencers' log.
