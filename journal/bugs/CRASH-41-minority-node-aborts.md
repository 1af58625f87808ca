# CRASH-41: one request aborted a node that alone was short of memory

**Found by** a model tester of the memory fix of CRASH-27, which caused it. No release had it.

**How it showed.** One of three storage nodes with colocated gateways had an `RLIMIT_DATA` of 512 MiB. After about 1.15 million upserts, in requests of 6 MB
to its gateway, it ended with `std::bad_alloc`.

**Cause.** The throttle no longer protects a minority, so its graph grew until an eighth of the reserve was left.
The gateway always admitted one request, whatever its size.

**Fix.**

- Below half of the reserve, a replica defers an epoch with an upsert, and takes it only if it does not close without this replica. Epochs of deletes are
  exempt, because they free memory.
- A gateway refuses a body of 256 KiB or more unless four times its size is available. A failed allocation during parsing gives `THROTTLED`.
- A failed allocation while a message is encoded drops the connection, like a full queue. The gateway then sends its batches again.

**Failed attempt.** With only the first two parts, requests of 15 MB still ended the node in 2 of 4 runs. The stack showed the growth of the send buffer,
after the check had passed. With the third part, the node survived 6 of 6 such runs.

**Tests.** `MinorityLeavesMemoryForTheOtherRolesOfItsProcess`, `FailedAllocationForAMessageIsAConnectionLoss` and
`RefusesASingleRequestThatExceedsTheAvailableMemory` failed before the fix.
`ReplicasBelowHalfOfTheReserveApplyDeletes` guards the exemption. No test makes an allocation fail during parsing.

**Cost and limit.** A minority falls behind earlier, and the gateway reads the memory usage once for each large request. Other allocations of the event loop,
such as the buffers of received messages, rely on the reserve. No format changes.
