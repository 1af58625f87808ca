# CRASH-304: a withdrawal left the other gateways overloaded

**Found by** a model tester of the gateways. [Withdrawal](../design/slow-machines.md) caused it; 0.3.0 does not have it.

**Symptom.** One of three gateways at 85% of their CPU quotas was slow for 4 s. From 30 to 50 s later, 6 to 38% of the checkouts still failed, with one gateway idle or all withdrawing in turn.

**Cause.** A withdrawal moved all clients, whether or not the others had room, and nothing moved them back. Under a quota the load also raises a gateway's delay, so the next one looked slow.

**Fix.** If half of the ready gateways are overloaded after a withdrawal, none withdraws for 5 minutes, and all close their HTTP connections (`gateway/status/withdrawal_suspension.h`).
The closing repeats after 5 to 64 s while any gateway is overloaded, because a load balancer may be slow to see the return.

| Four clusters side by side, each gateway with 0.24 CPUs, on a shared machine | Failed, % in each 5 s; the slow period is in the fourth |
| --- | --- |
| 6ba5c5ec | 0 1 0 11 13 31 39 41 28 34 22 15 2 3 |
| With the fix | 3 2 0 10 19 7 5 4 1 0 0 0 0 0 |
| With the fix, and clients that never change their gateway | 2 1 0 13 0 2 4 4 0 0 0 0 0 0 |
| 0.3.0 | 1 0 0 3 0 0 0 1 0 0 0 0 0 0 |

Where the shares were recorded, the clients were on all three gateways again within about 10 s.
In two runs of the final code on a quieter machine, all three withdrew once before the overload was detected, and nothing failed from 15 s after the fault on.
At a load average of 180 to 290, the tester's script still reported the bug in 8 of 12 runs of earlier versions of the fix. In three the quota was far too low from the start. In five, 2 to 26% failed in the last 20 s although the load was spread.
Clusters that ran side by side worsened together, which points to the machine's other work. But 0.3.0 failed at most 1% beside one of them, so load shedding near a CPU quota may cost more than it should. That was not examined.

**What failed.** At first each gateway closed all its connections on its own timer. The last to close also lost the clients that had just arrived, and the shares ended at about 35, 27 and 38%.
Now the rounds are numbered, so that all take part, and connections under 2 s old stay. Counting statements would have missed an overload: a refusal before parsing counts as one, and an answered checkout as 16.

**Cost.** Such a withdrawal still fails checkouts for 5 to 15 s, at most once in 5 minutes. During the suspension a slow gateway keeps its clients, and the delay probes run at their full rate. Timeouts of any cause, such as a storage outage, count as an overload.
`DelayReport` has two more fields.

**Tests.** Three of `SeparateGatewayTest`, `SiteOverloadTest`, and `HttpServerTest.ClosesOnlyConnectionsOfTheMinimumAge`.
