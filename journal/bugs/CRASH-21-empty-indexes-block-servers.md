# CRASH-21: thousands of empty indexes blocked an idle cluster

**Found by** a model tester of overload.

## How it showed

With 24 partitions and 10,000 indexes without data, upserts and lookups waited for seconds, every 4
s.

## Cause

The graph hash visited 512 shards of each replicated index, and charged work only for entries. Each
check for maintenance walked all indexes. With those fixed, upserts still waited 2.5 s: the leader
searched the list of replicated indexes once for each index, five times a second.

## Fix

The cursor skips indexes that never had a value, and suspends among empty shards. A partition tracks
its unbuilt indexes and its oldest retired entry. The leader and the replicated store search a
sorted list. The longest upsert of the script then took 0.2 s.

One request of 300,000 node deletes on 60 partitions still delayed other streams by seconds. A
request is applied in one epoch, and each replica stores each tombstone. Dividing it would break the
atomicity of requests, and a lower `max_broadcast_bytes` would refuse requests that work today. One
set of tombstones for all replicas of a server would not suffice. An experiment in which only a node's
owner stored its tombstone, which is wrong but bounds the gain, lowered the longest upsert from 8.6 and 8.8 s
to 4.1 and 5.8 s on a loaded machine. The rest is that each delete is sent, logged and decoded once per replica.
Doing that once per server needs a new slice on the wire and in the WAL, which was not built.

That part is closed by a limit, `max_broadcast_deletes`. It counts deletes times partitions, as the work does, so a small cluster still accepts
large requests. Replayed events do not count, or a request that an earlier release accepted could never be repeated.

## Tests

`EmptyShardsOfManyIndexesAreChargedOrSkipped` in `src/graph/maintenance/graph_hasher_test.cc` fails
without the fix.

## Cost

None measured.
