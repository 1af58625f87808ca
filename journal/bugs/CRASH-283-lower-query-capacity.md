# CRASH-283: a third of the queries fail at eight times the peak rate

**Found by** the [second run at full size](../design/time-table-after-speed-changes.md), once.

**Symptom.** Of 313,000 queries/s, 206,000 to 218,000 were answered, and 30 to 34% failed, mostly with `THROTTLED`. At 157,000/s, 1.4 to 2.5% failed. Version 0.3.0 answered 302,000/s with 3.5% failures, and had 0.5% at the lower rate, but on other hosts.
So this may be a regression: the old behavior did not run at those rates on this cluster.

**Cause.** Not found. It is not load shedding alone, because 30% failed without it. At that rate 36 of 180 gateways stayed withdrawn, and a sample of 13 servers had one core idle while their workers waited in the run queue for as long as they ran.
Withdrawal, the choice of replicas and forwarding all concentrate work, and each should be switched off at that rate next.

**Status.** Open. No fix was tried. It has no test, since it was seen once, on 180 machines, and has no known mechanism that a small cluster could show.
Any small cluster throttles queries at some rate, so such a test would fail for another reason.
