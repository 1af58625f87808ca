# WRONG-107: a late copy of `import --abort` discarded the next load

**Found by** a model's review of the design.

**How it showed.** The abort failed over from a paused gateway, and a new import stored its rows. The gateway resumed and aborted that load, and queries were answered from the empty graph.

**Cause.** The leader checked the load's `begin_epoch`, but the gateway filled that in when it ran the request. The same held for a load's begin, runs, shares and commit, and for the registration and cancellation of a restore.

**Fix.** The begin, the abort, the registration and the cancellation are [commands with a condition](../design/command-conditions.md). The other steps fail for a load that began after their client's epoch.

**Cost.** Two more requests for each loader. A loader whose load was aborted and begun again fails at its next step.

**Tests.** `LateCopyTest` for the routes under `/v1/load` and `/v1/restore`.
