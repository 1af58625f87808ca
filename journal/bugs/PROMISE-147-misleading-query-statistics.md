# PROMISE-147: the query statistics mislead after faults

**Found by** model testers of the console and of the manual.

**Symptom.** `RETURN 1` had a `p50_ms` of 1,900 after its wait for an epoch timed out. Features of one name in two query sets shared a row. After a gateway's restart its
calls were missing, without a notice.

**Cause.** A query that never started added the time since its request's arrival as a latency sample. An entry's key was the name alone. A reply did not state its period.

**Fix.** Such a query adds no sample. The key includes the query set, which an entry reports as `query_set`. `complete_since` is the last start or reset of a gateway.
Gateways exchange both fields from cluster version 5 on. Without any sample the percentiles are 0, since programs for 0.3.0 expect a number.

| The console's fault | Change |
| --- | --- |
| Its own reads ranked first, and each run added an `EXPLAIN` row | They have two names, and sort last. |
| The history omitted a long query without notice | The dialog states the limit. |
| Names with a trailing space, and texts that differ after 300 characters, looked equal | Such a name is quoted, and a long text has **Show all**. |
| A repeated key in the parameters was accepted | It is an error. |
| Each poll cleared the selection of a problem | Unchanged problems stay, and a selection holds back changed ones for 10 s. |
| The joiners of an emoji appear as escapes | None. That is documented, and without it two ids could look equal in a font that lacks the emoji. |

**Cost.** One more hash of a short name for each query of a set.

**Tests.** `test_statistics_separate_sets_and_state_their_period`, `QueryStatisticsTest` and `tests/console/test_statistics.py`.
