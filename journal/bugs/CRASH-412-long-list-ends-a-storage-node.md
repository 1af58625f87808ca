# CRASH-412: one request with a long list ended a storage node

**Found by** a model tester of the fix of [CRASH-95](CRASH-95-shared-parameters-throttle-a-gateway.md). 0.3.0 has it too.

**Symptom.** One request had 300 queries with `IN $ids`, and a shared list of 60,000 integers. A storage node with an `RLIMIT_DATA` of 512 MiB ended with SIGSEGV. With a limit of 4 GiB, twelve such clients took it to 1.1 GiB.

**Cause.** Each sub-request decodes its own copy of the list and builds a hash set of it, about 3 MiB together. Neither was charged; the queues count only the encoded bytes.
When the set's allocation failed, Abseil left it inconsistent, and its destructor crashed.

**Fix.** These need spare memory: a decoded value or a hash set above 256 KiB; a payload above 64 KiB, on arrival; a backlog beyond 1 MiB; and a read above 2 KiB that would wait behind eight others.
The node then survived 10 of 10 runs of twelve clients, with lists of 1,500 to 60,000 integers and limits of 256 and 512 MiB.

**Failed attempts.** With only the first charge, the node aborted in 4 of 4 runs at 256 MiB, and with the backlog's too in 1 of 4. Without the last charge, lists of 7,000 and 15,000 integers still ended it.

**Cost.** On a node that is low on memory, such a query fails.

Many lists below that size were still free ([CRASH-452](CRASH-452-many-lists-end-a-storage-node.md)).

**Test.** `tests/cluster/memory/test_parameter_memory.py` sends one request. It passes with the first charge alone; the others were checked only by those runs.
