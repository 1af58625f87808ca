# CRASH-24: a leader that received slowly never handed over

**Found by** a model tester of histories. With 2 Mbit/s into the leader's host, ingestion fell from 10,000 to under 1,000 events/s.

**Cause.** The leader watched only the backlog of what it sends.

**Fix.** A gateway sends a timestamp behind its batches, at most every 100 ms. The leader resigns if those of most active gateways are 250 ms late
for two windows of 2 s, while it receives under 16 MiB/s and is mostly idle. The suggested signal, the gateways' queueing time, was not used:
the tester's backlog is small enough to fit in the kernel's buffers.

**Test.** `InboundLinkTest.LeaderResignsIfMostGatewaysReachItLate` fails without the check.

**Cost.** One message type, from cluster version 3. If the only active gateway has a slow link, each leader resigns once in 5 minutes for nothing.
