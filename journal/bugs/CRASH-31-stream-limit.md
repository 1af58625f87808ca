# CRASH-31: new streams fail once `max_stream_count` is reached (open)

**Found by** the project's records.

**Cause.** Positions never expire, because they are what makes a replay safe, and no route deletes a stream.

**Fix.** None yet. Raising `max_stream_count` and restarting the sequencers one at a time ends the refusals.

**Rejected.** Expiry would apply a late replay twice. An explicit deletion needs a new log entry, and a fence
against requests that a paused gateway still holds. The checks of `import` and `restore` would also take a cluster
without streams for an empty one. It was not attempted.

No deletion is both safe for replays and unbounded. If a deleted name is forgotten, a late replay from seq 1 and a new stream
with that name and the same events are the same request, and the replay is applied twice. So each name ever used needs some state.
A tombstone with the name and position keeps the sequencers' and gateways' memory for that name, which is what the limit bounds,
and so equals a higher `max_stream_count`. A hash of each deleted name would take about 8 bytes and raise the bound by a large
factor. It needs a new part in snapshots, backups and the gateways' feed, and was not built.

The earlier throttle, at 157 long streams per GiB, comes from the hashes of each stream's latest 100,000 events. Evicting those of idle streams would lose no event,
but would refuse replays that docs/http-api.md promises to compare. They would have to move to the disk, which was not attempted.

**Test.** `test_stream_limit_leaves_a_way_to_add_streams` in `tests/known_bugs/test_streams_and_restores.py` is
marked as expected to fail.
