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
  it. A copy that agrees with its source adds no vote.

Still open: a damaged replica answers until a sample reaches the damage, for up to 34 minutes.
Indexes are not hashed. A node forgets the source of a copy when it restarts. All need an earlier
defect or memory corruption.

## Tests

`tests/cluster/test_divergence.py` fails with 0.2.0. `CopyDoesNotOutvoteAPeerTogetherWithItsSource`
and `ListsDisputeUntilAFullCycleOfSamplesAgrees` are in
`src/sequencer/feed/digest_comparer_test.cc`. `tests/known_bugs/test_storage.py` shows the
undetected damage of an index.

## Cost

A disputed partition is unreadable until its nodes restart. Two new message types, which 0.2.0
ignores.
