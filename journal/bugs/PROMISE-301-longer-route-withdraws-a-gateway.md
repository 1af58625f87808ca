# PROMISE-301: a longer route withdrew a gateway until it restarted

**Found by** a model tester of the gateways. 0.3.0 does not have it.

**Symptom.** A gateway whose round trips rose by a constant 6 ms failed `/readyz` as a slow machine, for good.

**Cause.** The distance to a peer, which is no delay, was the shortest round trip of the connection's whole life.

**Fix.** It is the shortest one of the last two periods. A period has at least 10 s and 32 round trips, so that a starved machine still has a prompt one.

**Cost.** The gateway is still withdrawn for about 30 s after such a change, and longer among many peers.

**Test.** `SlowMachineTest.GatewayReturnsAfterItsDistanceHasGrown`.

**Check by a second model tester.** In one run of the first tester's script, the gateway was withdrawn 15 and 30 s after the rise, and ready at 45 and 60 s. The average over 8 s adds to the two periods, so the manual's 20 s became 30.
