# PROMISE-41: one slewed clock failed fresh queries on healthy gateways

**Found by** a model tester of clocks. With one host's clocks 8.3% fast, as under chrony's default slew rate, up to 24 of 150 queries with
`max_staleness_ms: 0` failed on the other hosts. The fix of [WRONG-2](WRONG-2-frozen-gateway.md) caused it.

A gateway cannot tell a witness's fast clock from its own pause, so it must count the difference as lost time. It did so in three wrong ways.

| Cause | Fix |
| --- | --- |
| Lost time was added to an age that rested on a probe sent after the query's arrival. | Such an age is 0 whatever the clocks do, and needs no witness. |
| A query whose corrected age exceeded its bound failed at once. | It chooses its epoch again after a new probe. It still fails if a later request of its connection has started. |
| Beyond 64 pauses the oldest were merged, so all the time that a slew had ever lost counted toward recent epochs. Found by reading the code. | The pair with the smallest gap relative to its age is merged. |

**Tests.** `SlewedClockOfTheWitnessesFailsNoBoundedQuery` and `OldPausesOfASlewedClockDoNotCountTowardARecentEpoch`. None of the script's 900 queries fails.

**Cost.** A query can run twice. Ages are overstated while a clock is slewed.
