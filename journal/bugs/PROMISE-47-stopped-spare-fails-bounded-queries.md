# PROMISE-47: a stopped spare failed every bounded query

**Found by** a model tester of membership. On a cluster of one host with a stopped spare on a second, every query with `max_staleness_ms` failed, and
the others had the unknown age. The fix of [WRONG-2](WRONG-2-frozen-gateway.md) caused it.

**Cause.** One server on another host made a gateway drop all local witnesses. Likewise, three stopped spares could take all the slots for storage servers.

**Fix.** A gateway whose host has all sequencers and a majority of each partition's replicas keeps its local witnesses. Elsewhere, servers with replicas come before spares.

**Tests.** `WitnessSelectionTest`.

**Cost.** Such a cluster does not notice a pause of its main host, as before the spare was added. It accepts no events during that pause.
