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

Still open: a damaged replica answers until a sample reaches the damage, for up to 34 minutes. To
the replica, a flipped bit in a value equals an upsert of the other value, so only redundancy on
every read could close this: a checksum in each record, block and index node, or a second replica's
answer. Neither was attempted. It needs an earlier defect or memory corruption.

## Tests

`tests/cluster/test_divergence.py` fails with 0.2.0. `CopyDoesNotOutvoteAPeerTogetherWithItsSource`
and `ListsDisputeUntilAFullCycleOfSamplesAgrees` are in
`src/sequencer/feed/digest_comparer_test.cc`. `src/graph/maintenance/index_verifier_test.cc` damages
each derived structure, and the randomized tests of `src/graph` run the verifier on intact ones.
`tests/known_bugs/test_storage.py` shows the answer of a damaged replica before its next sample.

## Cost

A disputed partition is unreadable until its nodes restart. Two new message types, which 0.2.0
ignores. The verifier looks up at least 20,000 elements of each replica every 4 s, and the graph hash
one more value for each replicated one; their CPU time was not measured.
