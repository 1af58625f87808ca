# CRASH-3: a schema change that added indexes aborted every server

**Found by** model testers of the core and of the storage structures.

## How it showed

Nodes that used half of their memory accepted a `PUT /v1/schema` with several new indexes, and
aborted seconds later. An index cannot be dropped, so each restart aborted too.

## Cause

The leader refused an index only if there was no room at all. The builder never looked at the
memory, and the load of a checkpoint built every declared index whole.

## Fix

The size of an index is not known in advance, because a property may be sparse. So the builder
measures: at 9/8 of the reserve it discards the unfinished indexes, which returns their memory to
the data. It then builds them one at a time, each only once the spare memory exceeds the size that
it had reached. A load, a replay or a copy discards its indexes at half of the reserve, and leaves
them to the builder. Queries scan the label meanwhile, and the status has the problem `node n7 is
low on memory: its index build waits`.

## Tests

`test_index_that_does_not_fit_waits_across_a_restart` in `tests/cluster/memory/test_storage_memory.py`
fails with 0.2.0.

## Cost

An index that does not fit is accepted, and does not speed up queries until memory is freed or
added.
