# LOSS-27: diverged replicas kept answering, or outvoted the intact one

**Found by** the project's records.

## How it showed

With two replicas, a string was overwritten in the memory of one. The leader logged that no majority
agreed, the status stayed healthy, and queries returned the damaged value. By reading, a copy of a
damaged replica formed a majority with it, so the intact replica was stopped.

## Cause

`DigestComparer` did nothing about a disagreement that it could not resolve, and counted a copy as
an independent vote.

## Fix

- Without a majority, the leader sends `DisputeNotice`. Each replica then refuses reads and copies,
  and writes no checkpoint, since its files may be its only undamaged state. A restart loads it from
  those files. The status names the partition.
- A node reports the source of each copy (`CopyOrigins`) until two cycles of samples have covered
  it. A copy that agrees with its source adds no vote. The file `copy_sources`, which older
  releases ignore, keeps the sources across a restart.
- Indexes cannot be compared, since replicas build and trim them at different times. So
  `IndexVerifier` looks up each indexed value and each row of a long list, and recomputes the keys,
  ranges and totals of the branches. A mismatch stops the node, whose restart rebuilds them. This
  also works with one replica. The graph hash now omits a replicated value that a lookup cannot find,
  so it covers the Bloom filters, and is unchanged for an intact replica.
- Each node record has a checksum of its id's text and its latest properties, in 21 unused bits of its
  header. Every access to those values verifies it, also that of an update or a checkpoint, so the
  damage gets no new checksum and does not reach the disk. A mismatch aborts the process.
- Each edge block has a checksum too, which `EdgeTree::get_block` and `EdgeTreeEditor` verify. A dictionary
  string is compared with its stored hash, and any other string of up to 256 bytes has 22 bits beside its length.

## What remains

Other damage is answered until a sample reaches it, for up to 34 minutes: in branches, strings above 256
bytes, old versions, keys, hash tables and indexes. It needs an earlier defect or memory corruption.

**No check closes the whole bug.** Take the last step that verifies a value, in any process, and the
later step that encodes it for the client. In one history the value is `x`, and memory changes it to
`y` between the two. In another it was upserted as `y`. The encoder has the same input in both, so it
sends `y` in both. Another check only moves that interval, and so does a comparison of two replicas'
answers. That interval needs ECC memory.

**Stored data could be covered further, at a cost.** The node records were the attempt. Their checksum
made a scan of one property 10 to 15% slower with 5 properties, and 4 to 5 times slower with 101,
because each access hashes the whole record. That rules out the same method for a string of many MiB,
whose reads are not charged by its size. A window is
also answered from the totals of branches and from logs, which would each need one too.
Nor was reading from two replicas, which would double every read and end reads from a single survivor.

## Tests

`tests/cluster/test_divergence.py` fails with 0.2.0. `CopyDoesNotOutvoteAPeerTogetherWithItsSource`
and `ListsDisputeUntilAFullCycleOfSamplesAgrees` are in
`src/sequencer/feed/digest_comparer_test.cc`. `src/graph/maintenance/index_verifier_test.cc` damages
each derived structure, and the randomized tests of `src/graph` run the verifier on intact ones.
`tests/known_bugs/test_storage.py` shows the answer of a damaged long string before its next sample.
The three cases of `test_damaged_edge_is_never_returned` fail without the checksums of edges.
`test_damaged_node_property_is_never_returned` fails without the checksum. The tests of the comparison
now damage a string of 300 bytes, which the checksum does not cover.

## Cost

A disputed partition is unreadable until its nodes restart. Two new message types, which 0.2.0
ignores. The verifier looks up at least 20,000 elements of each replica every 4 s, and the graph hash
one more value for each replicated one; their CPU time was not measured.

The checksum of a node takes no memory and changes no format. Medians of 21 runs of `sum(a.n)`, twice on a shared
machine: 36 and 37 ms became 42 and 41 ms for 300,000 nodes with 5 properties, and 3.1 and 3.0 ms became
13.7 and 15.2 ms for 20,000 nodes with 101 properties of 2.3 KB in all.
In one run by a model tester, a filter on 30 properties went from 12 to 94 ms on nodes with 200 properties, and from 2 to 63 ms with 1,024.

The checksums of edges take 8 bytes per block and change no format. CPU time of the storage node with 600,000 edges, twice on a
loaded machine: the load went from 1.09 and 1.11 s to 1.15 and 1.17 s, `sum(e.n)` from 13.4 and 14.4 ms to 14.5 and 17.5 ms, and a count by a
string from 125 and 132 ms to 135 ms. Each access hashes a whole block: in one run by a model tester, `count(*)` over 20,000 edges went from 0.65 to 1.2 ms
with 30 float properties, and from 0.9 to 5.2 ms with 200. Point reads were not measured.
