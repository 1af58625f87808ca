# CRASH-302: waiting checkouts made a gateway refuse plain reads

**Found by** a model tester of the gateways. 0.3.0 has it too.

**Symptom.** In a partition's stall, 1,500 checkouts/s with `events` filled `max_pending_queries` within 3 s. Then 43% of the plain reads got `THROTTLED`, although those are a scorer's fallback.

**Cause.** Requests that only wait for an epoch could use the whole limit, including the reserve for cheap queries.

**Fix.** They may use three quarters of the count, and none of the bytes' reserve. They are refused before their events are submitted. In the tester's run, all 1,998 reads of the pause were then answered.

**Cost.** Such requests are throttled a quarter earlier.

**Test.** `ImmediateReplyTest.RequestsThatWaitForAnEpochGetNoOtherRefused`.
