# CRASH-40: a routing table named only dead routers

**Found by** a model tester of the fix of [CRASH-23](CRASH-23-driver-failover.md), before its release. With one gateway dead, 2 s without a
leader made a driver fail for good.

**Cause.** An unready gateway named only the gateways that it did not hear as routers. A driver forgets all others.

**Fix.** Such a table names every gateway as a router. A gateway that hears no other one omits itself from the readers instead.

**Test.** `test_isolated_gateway_refers_to_the_others`. **Cost.** See CRASH-23.
