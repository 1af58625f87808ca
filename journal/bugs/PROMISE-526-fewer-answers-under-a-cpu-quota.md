# PROMISE-526: at its CPU quota, a gateway answers fewer requests than 0.3.0

**Found by** the model that fixed [PROMISE-454](PROMISE-454-shedding-under-a-cpu-quota.md), whose table has the set-up.

**Symptom.** With quotas of 0.18 to 0.24 CPUs, 4 to 16% of the requests failed, against 0.5 to 7% in 0.3.0, mostly with `THROTTLED`.

**Cause.** Not found. It is not load shedding: 4 to 12% failed without it, and its limit was never active. Without a quota, the gateways used about the same CPU time.

**Status.** Open. No fix was tried. No test shows it: it needs a cgroup, and equal builds differ by as much in a single short run.
