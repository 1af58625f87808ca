# CRASH-5: a hub split aborted its node, also at restart

**Found by** a model tester of the storage structures.

## How it showed

A node was filled with the edges of one merchant until upserts were throttled. Edge deletes then
exceeded the rate for a split, and the node aborted while it built the fragments.

## Cause

The leader prepared a split whatever the memory, and never abandoned one. The builder copied the
half of each edge while the owner kept its own.

## Fix

The builder waits at 9/8 of the reserve. The leader prepares a split only if every storage node has
more than 5/4 of its reserve, and abandons an unfinished split otherwise, which frees the fragments
at the next sweep. It tries the same hub again only with twice the spare memory. Replicas of 0.2.0
already handle an abandoned split.

## Tests

`test_hub_split_that_does_not_fit_is_abandoned` in `tests/cluster/memory/test_storage_memory.py` fails with
0.2.0.

## Cost

While any storage node is low on memory, no hub is split. A new leader does not know earlier
attempts, and may try once more.
