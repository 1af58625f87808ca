# LOSS-27: replicas that disagreed without a majority left the status healthy

**Found by** the project's records.

## How it showed

By reading: with two replicas, or three different hashes, the leader only logged an error, and all
replicas kept answering.

## Cause

`DigestComparer` kept no state for a disagreement that it could not resolve.

## Fix

The leader lists the partition under `problems` until 512 later samples, which cover any partition,
have a majority. This makes the fault visible, and does not stop the wrong answers.

Still open: such replicas keep answering, since nothing shows which is right. A damaged replica that
is copied before a sample reaches the damage outvotes the intact one. Indexes are not hashed. All
need an earlier defect or memory corruption. A new leader forgets the dispute until a sample shows
it again.

## Tests

`ListsDisputeUntilAFullCycleOfSamplesAgrees` in `src/sequencer/feed/digest_comparer_test.cc`.

## Cost

None measured.
