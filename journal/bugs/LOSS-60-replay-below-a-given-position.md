# LOSS-60: after `backup recover --position`, different events under old seqs were dropped

**Found by** a model tester of `backup recover`, before its release. At position 200, ten new events with seq 51 to 60 got 200 and were not stored.

**Cause.** The refusal of a request without a compared event (LOSS-24) assumed that a stream's last event has a hash. A position
from `--position` has none. So it passed every request while the stream had no new event, also one that ended at the position or crossed it.

**Fix.** The leader refuses every request that skips events of which none is compared. A request that crosses the position gets no
`uncompared_count`, because clients then go on with the next request and would omit its new events. A position from a replica's WAL has its
event's hash, and did not have this bug.

**Test.** `test_events_below_a_given_position_are_skipped_only_after_a_comparison` in `tests/cluster/backup/test_backup_recovery.py`.

**Cost.** A true replay that crosses such a position without the stream's first event is refused, also from `ingest`. The producer must continue after the position, as documented.

**Clients.** `ingest` and `produce_events.py` pass over requests with `uncompared_count`. If one ended exactly at the position, they went on
with the new events, and nothing was compared. The refusal now has `later_event_count`. If it is 0, `ingest` fails unless an earlier
request was compared, and `produce_events.py` fails. `test_clients_do_not_pass_over_a_given_position_without_a_comparison` shows both.
