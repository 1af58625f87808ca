# WRONG-86: a reconnecting client read an older epoch on a relayed gateway

**Found by** three model testers, on 2 to 50% of new connections.

**Cause.** A gateway counted as synchronized once its feed had the probe's committed epoch. A close record repeats the number of the epoch before it, and a follower's feed delivers it late.
A starting gateway made the same assumption.

**Fix.** The probe's reply names the last recorded close. The gateway advances its closed epoch to it before it publishes any confirmation.

**Option.** Waiting for the reply's existing `closed_epoch` needs no new field. But that close is not yet recorded, so every new connection would wait for a further commit.

**Test.** `LeaderRelayTest.NewSessionReadsWhatAnotherGatewayHasAcknowledged`. The reproduction saw 0 older epochs in 1,780 connections.

**Cost.** One varint in `FreshnessReply`, from cluster version 5 on. The bug remains during an upgrade.
