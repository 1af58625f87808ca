# Creating a cluster on Kubernetes

**Problem.** `epochgraph init` lets a sequencer begin a new log. A pod cannot tell a new volume from one that replaces a lost disk. If it formats
both, a cluster that has lost its disks restarts as an empty graph, and approves every payment.

| Option | Result |
| --- | --- |
| An init container formats an empty volume | Formats every lost disk. |
| The same, only while a value such as `create: true` is set | Safe only if the operator removes the value. |
| Jobs as Helm's `pre-install` hooks | They run again after `helm uninstall`, and at each sync of a tool that renders the chart itself. The volume claims would be hooks too, which Helm deletes before it runs them again. |
| Format unless a marker object exists | Unsafe once the marker is lost. |
| Sequencers begin a log when all nodes report an empty disk | Changes the election, and still restarts an empty graph after the loss of all disks. |
| **`init` sees only a newly generated cluster id** | Chosen. The other options were only reasoned about. |

`deploy` stores a new configuration in the Secret `RELEASE-pending`, which only the Jobs mount. Once they have completed, it copies the files to `RELEASE-config`,
deletes the first Secret, and only then installs the StatefulSets. An interrupted run resumes with the same id, for which `init --skip-formatted` exists.
If both Secrets are lost, a further run could at most format a volume for another id, which the members refuse; it refuses to start anyway while volumes exist.

The cost is a script beside the chart. It is needed for upgrades too: a zone is a StatefulSet, and `RollingUpdate` would restart all three at once.
One StatefulSet cannot pin an ordinal to a zone, which the placement of replicas needs.

**Readiness** decides both the Service's endpoints and when the next pod may stop, so it includes the replicas. That part never fails again after its first success:
a rebuild gives every server a recovering replica, and would otherwise leave the Service empty. A bulk load does leave it empty, hence the second Service.

**What failed.** `kubectl delete pods` waited for its whole timeout in the first test run, for a pod that had exited and been replaced under the same name within a second. `deploy` now polls for the outdated revision itself.

| Check | Result |
| --- | --- |
| The image | 64 MB |
| Both tests of the chart, on three CPUs of a busy machine | 30 s with processes; 44 s with runc, where each new pod has a new address and an empty `/dev/shm` |
