# LOSS-41: with epoch time days ahead of the clocks, new TTL edges were acknowledged and never visible

**Found by** a model tester of the fix of LOSS-7. A new cluster started with clocks two days ahead, which were corrected within seconds.

**Cause.** A new cluster has no evidence but its clocks, and epoch time never decreases. The fix of LOSS-7 doubted only a time behind the clocks.

**Fix.** A lead of over a minute also makes the time unconfirmed. While the lead exceeds half of a TTL, an edge of the present would expire
before the clocks have caught up, so the leader refuses events with `UNAVAILABLE` and names the remedy.

**Test.** `test_epoch_time_far_ahead_of_the_clocks_drops_no_new_edge`.

**Cost.** The cluster cannot tell this case from most clocks that stay days behind, which now stops ingestion too.

**Second fix.** That check missed the 32 s after the correction, and every lead under a minute, hence TTLs under two minutes. A brief step backward must have
no effect, and the clocks alone cannot tell it from a correction, but the edges can. While epoch time is over 2 s ahead of the clocks, the leader decodes each
batch. It refuses one with an edge whose time is closer to the clocks than to epoch time, that is live by the clocks, and that would expire before they have caught up.
Both tests of `EdgeTimeTest` failed before. The leader decodes nothing otherwise.

**What remains.** Edges that arrive while most clocks are still wrong, and up to about 0.3 s later, when the leader has seen the correction. Take a cluster
whose clocks are a year ahead and that receives an edge of the present, and a cluster with right clocks, a year later, that receives the same edge as a backfill.
Their inputs are identical. The second must accept the edge and hide it, so the first does too. Showing it after the correction would need an epoch time
that decreases, and refusing it would break every replay and import of a history that is longer than a TTL.

**Third fix.** The project's records noted that this loss was also silent. The reply of a stream now has `expired_count` if it is not 0, and the metric `replica_expired_upserts_total`
counts such edges from every kind of client, except bulk loads. Each costs one comparison per upsert of an edge with a `ttl`. `test_edges_that_are_expired_on_arrival_are_counted` shows both.
The records also proposed that the first schema change compare the client's clock. That was not built: a request carries no time, and the command could not tell which clock is wrong.
