# LOSS-85: a backup through a restarted gateway lacked the state of its sources

**Found by** [the simulation](../design/simulated-sources-and-restores.md), in 2 of the first 850 seeds with a source and a restore: the restored quarantine was empty.

**Cause.** The tools read the cluster version from `/v1/status`, after a request that makes the gateway current. A gateway that restarted between the two reported version 1.
`backup` then silently copied the sources as from 0.2.0: without their quarantine, message rules and formats, and without deleted sources.
By reading, `restore` could likewise omit the streams' newer state or refuse a valid backup, and `source` could omit its command id.

**Fix.** `fetch_cluster_version`, which all three use, accepts only a status whose `committed_epoch` has reached an epoch that was confirmed during the call.

**Test.** `IgnoresTheClusterVersionOfARestartedGateway` fails without the fix.
