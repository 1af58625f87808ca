# CRASH-90: upserts stayed throttled after all nodes were deleted

**Found by** a rare failure of `test_no_request_ends_a_server[1]` (R16). A model tester of the limits found its causes.

**Symptom.** Under `RLIMIT_DATA`, an empty graph refused a request that the new cluster had accepted.

| Retained | Fix |
| --- | --- |
| Each replica had several `RowBuffer`s of 1.2 kB per column, which only grew: 30 MiB for 12 replicas and 1,000 properties. | One buffer per thread. A step of applying or maintenance frees it if it has over 64 columns. |
| `NodeTable` never merged its hash segments. An evacuation finds a segment through its nodes, so empty ones kept every region mapped. | Two siblings merge at 64 entries, and an empty table frees its last segment. |
| Each pool thread that started on demand counted 8 MiB of stack as data. | Under that limit, `PoolThread` maps its stack with `MAP_GROWSDOWN`, which the kernel counts as a stack. |

**Options.** Ending idle threads would not help, since glibc caches 40 MiB of stacks. Smaller stacks would change the depth that a query may nest.
Counting an arena's unused slabs as available is unsafe, because the heap cannot use them.

**Wrong guess:** that every pool stack could have the flag. An idle node's `VmData` then fell so far that the limit which that test derives from it, 259 MiB,
was below the node's minimum of 260, in 6 of 8 runs. The flag now applies only where the limit exists.

**Measured.** The empty node of the first reproduction grew by 6 MiB instead of 48 to 59. In the second, `VmData` returned to 62 MiB instead of 443, and upserts resumed
12.9 s after the last delete. The test passed 24 of 24 runs on a loaded machine.

**Left.** Each replica keeps its first region of 2 MiB. Under `RLIMIT_AS`, two stacks per pool still count.

**Tests.** `DeletingAllNodesFreesTheirHashSegments`, `NodeScanContinuesAcrossMergedSegments`, `StacksDoNotCountAgainstADataLimit`, `test_wide_edges_leave_no_buffer_in_each_replica`.

**Cost.** Edge types with over 64 columns allocate the buffer once per step. 200,000 edges with 1,000 columns took 10.1 to 11.5 s of CPU instead of 7.5 to 9.8 (four runs each, on a loaded machine).
