# LOSS-41: with epoch time days ahead of the clocks, new TTL edges were acknowledged and never visible

**Found by** a model tester of the fix of LOSS-7. A new cluster started with clocks two days ahead, which were corrected within seconds.

**Cause.** A new cluster has no evidence but its clocks, and epoch time never decreases. The fix of LOSS-7 doubted only a time behind the clocks.

**Fix.** A lead of over a minute also makes the time unconfirmed. While the lead exceeds half of a TTL, an edge of the present would expire
before the clocks have caught up, so the leader refuses events with `UNAVAILABLE` and names the remedy.

**Test.** `test_epoch_time_far_ahead_of_the_clocks_drops_no_new_edge`.

**Cost.** The cluster cannot tell this case from most clocks that stay days behind, which now stops ingestion too.

**What remains.** Edges that arrive while all clocks are still wrong, or in the 32 s after their correction, are not protected. A brief step backward
must have no effect, and in that time the two cases look the same.
