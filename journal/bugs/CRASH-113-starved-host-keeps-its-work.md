# CRASH-113: a starved host keeps its clients, and can get the leadership

**Found by** the [run at full size](../design/time-table-0.3.0.md), once.

**Symptom.** The most starved tenth of the gateways gave 8% of the answers and 68% of the failures. `/readyz` failed only briefly on them, and their hedge delay grew to the timeout.

**Cause.** Only the check for packet loss could see a slow machine, when TCP's round trip passed 55 ms, and its verdict lasted 3 s. The hedge delay followed the latency without regard to the deadline.

**Fix.** Each server [measures its own delay](../design/slow-machines.md). A gateway that is much slower than the median stays unready for as long as it is slow, within a third of the gateways, and reads go to a partition's fastest replica.
A [hedge](../design/hedging.md#deadlines-holds-and-silent-servers) waits for at most a quarter of the remaining time, unless the typical read is slow too. That design page has the options and the measurements.

**Cost.** 0.003 cores per idle server, and up to 43 probes a second from each gateway. It needs cluster version 5. Tools that wait for every `/readyz` wait for a slow machine too.

**Tests.** `SlowMachineTest`, `SlowReplicaTest`, `WithdrawalRuleTest`, `HedgeLeavesTimeBeforeTheDeadline` and `tests/cluster/test_slow_gateway.py`.

The same run showed two more faults:

- A leader stepped down for a member that lost 0.9 cores, although another lost 0.2. That is [CRASH-240](CRASH-240-handover-to-a-starved-member.md).
- At 313,000 queries/s, 94% of the failures were deadlines, because admission did not see the waits in the network and in reads. [Load shedding](../design/load-shedding.md) addresses that, but was tested for this case only on a model.
