# R20: a returned site was ready before its replicas

**Found by** [a run at three sites](../design/three-sites-after-the-hot-partition.md). The site passed `/readyz` after 30 s, and its replicas served after 110 s.
45% of its checkouts failed in the first minute.

**Cause.** A gateway waited only for the replicas of its own server, and for at most 30 s. Its reads went to other sites, over the links that carried the copies.

**Fix.** If, within 30 s of a gateway's return, most partitions have a current replica only at other sites, the gateway is unready until no running replica of its site is
behind. That also covers gateways without storage. Each replica that catches up renews a timeout of 5 minutes.

The rule cannot remove all gateways. A partition counts only if another site serves it, and half of all gateways must be ready at sites that are not catching up.

**Rejected.** A rule without the gateway's own return would take a whole site out of service for a lag under overload, or for a rebuild.

**Cost.** The other sites carry the clients for longer. A replica that never catches up keeps its site unready for 5 minutes.

**Tests.** `SiteReadinessTest` in the simulation, and `SiteRecoveryTest`. The run at three sites was not repeated.
