# LOSS-12: HTTP events moved a Kafka source's offset

**Found by** model testers of the Kafka source and of the clients. After 100 HTTP events for `cards/0`, a new source
`cards` applied 30 of 130 messages. A starting gateway, or any gateway after a `DELETE`, accepted events for a
source's stream.

**Cause.** Only the gateway tested the owner of a stream, on its own view, and only while the source existed.

**Fix.** The leader refuses HTTP events for a stream of a source that exists or has existed, and refuses a source,
and its batches, if one of its streams ends with an HTTP event. The kind of a stream needs no new field: only HTTP
events leave hashes in its state, and snapshots and backups already keep those.

**Test.** `test_http_events_never_move_the_offset_of_a_source` in `tests/cluster/backup/test_write_preconditions.py` fails
with 0.2.0.

**Cost.** The names `NAME/P` stay reserved after a source is deleted. Messages that a source skipped before the
upgrade are not detected.
