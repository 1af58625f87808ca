# CRASH-412: one request with a long list ended a storage node

**Found by** a model tester of the fix of [CRASH-95](CRASH-95-shared-parameters-throttle-a-gateway.md). 0.3.0 has it too.

**Symptom.** One request had 300 queries with `IN $ids`, and a shared list of 60,000 integers. A storage node with an `RLIMIT_DATA` of 512 MiB ended with SIGSEGV. With a limit of 4 GiB, twelve such clients took it to 1.1 GiB.

**Cause.** Each sub-request decodes its own copy of the list and builds a hash set of it, about 3 MiB together. Neither was charged; the queues count only the encoded bytes.
When the set's allocation failed, Abseil left it inconsistent, and its destructor crashed.

**Fix.** A decoded value or a hash set above 256 KiB needs spare memory. With lists of 7,000 to 400,000 integers, the node then stayed below 473 MiB.

**Cost.** On a node that is low on memory, such a query fails. Smaller values are still bounded only by the lengths of the queues.

**Test.** `tests/cluster/memory/test_parameter_memory.py`.
