# WRONG-453: a gateway closed a connection at an unclosed epoch, and its client read an older one

**Found by** a model tester of the fix of [CRASH-304](CRASH-304-withdrawal-overloads-the-others.md). 0.3.0 does not have it.

**Symptom.** Some time after one gateway's withdrawal, a partition was paused. A keep-alive client of a healthy gateway got `Connection: close`, reconnected, and read epoch 914 after epoch 1,140.

**Cause.** The stall's timeouts counted as an overload, so all gateways asked their clients to spread again. A withdrawal did the same. A new connection reads the closed epoch ([WRONG-11](WRONG-11-epoch-after-reconnect.md)), which is older than that of a bounded read in a stall.

**Fix.** A connection that is closed only to move load ends with the first response after which its session is at a closed epoch.
The decision moved from the request's arrival to its response, because that request may be the one that reads the unclosed epoch. The connection reads no further request meanwhile.
A gateway that stops, or has lost its links, still closes at once, as in 0.3.0: its clients have to leave.

**Cost.** During a stall, clients with bounded reads stay on a slow gateway.

**Tests.** `test_withdrawal_keeps_a_connection_at_an_unclosed_epoch` fails without the fix. `HttpServerTest.ReconnectionWaitsForTheSessionAndThePipeline` covers pipelining.
