# WRONG-89: after a power cut, a longer `ttl` brought expired edges back, and `export` wrote them

**Found by** a model tester of recorded histories, and by a model's review of the design.

**Cause.** Only queries added the time offset. A schema change removed the edges that had expired at epoch time, and an export scanned at epoch time, so both kept the edges that expired within the gap.

**Fix.** While there is an offset, the leader refuses to lengthen, move or remove a `ttl`. It shares that condition with the code that applies the change.
`export` asks at what time queries read its epoch, and omits the same edges. It does so in the tool, which needs no new message and works against 0.3.0.

**Rejected.** Removing the edges at the read time would destroy live ones if the clocks are wrong. For the same reason a backup keeps them. Refusing the export would stop a nightly job until an operator acts.

**Cost.** Those schema changes wait for `POST /v1/clock`. An export makes one more request, and lacks live edges if most clocks are wrong, as queries then do.

**Tests.** `LongerTtlWaitsForTheConfirmation`, `ClockConditionSimulation` and `test_checkouts_and_exports_follow_the_clocks_after_a_power_cut`.
