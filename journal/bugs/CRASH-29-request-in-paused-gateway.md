# CRASH-29: a request inside a paused gateway holds up its stream

**Found by** the project's records.

**Cause.** The events of a stream are applied in the order of their seq, and only the paused gateway and the
producer have the missing ones.

**Fix.** None is possible in the cluster: applying later events first would break that order. Later requests fail
with `SEQUENCE_GAP` and `expected_seq`, and the stream continues as soon as the producer sends the missing request
to another gateway. The paused gateway's copy is then skipped.

**Test.** `test_resend_through_another_gateway_unblocks_the_stream` in `tests/cluster/test_blocked_streams.py` shows
that; it also passes with 0.2.0.
