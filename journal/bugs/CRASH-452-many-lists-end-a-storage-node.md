# CRASH-452: one request with many lists ended a storage node

**Found by** a model tester of the fix of [CRASH-412](CRASH-412-long-list-ends-a-storage-node.md). 0.3.0 has it too.

**Symptom.** One request had 100 queries over 40 shared lists of 7,500 integers. A storage node with an `RLIMIT_DATA` of 256 MiB ended with SIGSEGV in 4 of 4 runs.

**Cause.** Each decoded list and each hash set was compared with the query's grant of 256 KiB alone, so a sub-request took 15 MB unchecked.

**Fix.** An execution adds them up, and asks for spare memory once the sum exceeds the grant. A set whose allocation fails is constructed again, since Abseil leaves it with a capacity and no table.
With the tester's script, the node survived five requests in each of two runs; most queries got `THROTTLED`.

**Cost.** On a node that is low on memory, such a query fails earlier.

**Test.** `test_queries_with_many_lists_do_not_end_a_storage_node`. No test forces the set's allocation to fail.
