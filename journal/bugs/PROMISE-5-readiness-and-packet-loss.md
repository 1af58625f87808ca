# PROMISE-5: /readyz passed with inbound packet loss, and failed on a healthy gateway

**Found by** a model tester of recorded histories.

**Cause.** The gateway measured only its own retransmissions, and counted connections. Two connections to one faulty host could be most of them.

**Fix.** Segments that arrive after a gap (`tcpi_rcv_ooopack`, Linux 5.4) count as inbound loss. So does a round-trip time 55 ms above the connection's
smallest: a saturated link with a long queue drops too few packets, and with loss alone `/readyz` passed and the next query failed in up to 35% of the samples. The threshold exceeds Linux's delay of acknowledgements. The link is faulty if at least two peer hosts, and most, are lossy.

| Original script | Before | After |
| --- | --- | --- |
| 30% inbound loss: samples in which `/readyz` passed | 284 of 348 | 0 of 196 |
| 3 Mbit/s inbound: `/readyz` passed and the next query failed | 14 to 20% | 0 of 668 |
| Another host's loss fails a healthy gateway | 4 of 4 runs | not in one run of 155 s |

**Tests.** `test_gateway_that_loses_inbound_packets_is_not_ready`, `test_gateway_with_a_long_inbound_queue_is_not_ready` and `PacketLossMeterTest`.

**Cost.** A cluster of two hosts cannot tell whose link is faulty, and withdraws neither gateway. A gateway whose link a large import saturates is withdrawn too.
