# PROMISE-421: starved storage servers withdrew a healthy gateway

**Found by** a model tester of the gateways. 0.3.0 does not have it.

**Symptom.** When all storage servers were starved for 2 s, one gateway failed `/readyz` for 7 s.

**Cause.** Round trips to the faster half of the peers count as the gateway's own delay. The storage servers were more than half, and their reports lag. Each gateway had few samples, so the results differed.

**Fix.** The round trips to gateways and to storage-only servers are averaged apart, and the lower result counts. A slow machine delays both.
In six such faults on real processes, the gateways' delays were up to 9.2 ms before and 0.9 ms after. That run withdrew nobody in either build; the simulation did.

**Cost.** Each average has fewer samples. With three separate gateways and equal stalls of all servers, one withdrew in 1 of 40 simulated runs; the old rule's count was not obtained.

**Test.** `SeparateGatewayTest.StarvedStorageServersLeaveAllGatewaysReady`.
