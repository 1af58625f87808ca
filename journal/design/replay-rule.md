# A repeated event is skipped only if it was compared

**Problem.** Beyond the latest million events, one equal sample counted as proof for a whole request, so a changed event
between two samples was acknowledged and dropped (LOSS-24). The hashes also had no common bound: 30 streams of a million noops
ended a follower with 48 MiB to spare (CRASH-65).

**Rule.** Every skipped event is covered by its own hash, by the checksum of a whole block, or by the sum of a whole prefix.
Any other replay is refused with the position. LOSS-24's entry had rejected this, because a repeated `ingest` of a large file would fail.
The sum removes that objection: 8 bytes per stream verify a prefix of any length, in any batches and any order.

## The sum

| Choice | Alternative | Why |
| --- | --- | --- |
| A term mixes the seq with the event's 32-bit hash | A 64-bit hash of the record | A stream of 0.2.1 whose window is still complete gets its sum at the upgrade, and the sum of any prefix that ends in the window follows by subtraction. One changed event passes with a chance of 2^-32, as in the window. |
| `stream_sum` is that of the prefix that ends with the request | The sum at the stream's position | An input may be shorter than the stream, and a second copy of the producer may advance it meanwhile. |
| Only the request that reaches the window gets it | Every replay | It takes a pass over up to 1.1 million hashes on the leader's loop. The window's start only moves forward, so a replay in order always has such a request. |
| Replies carry the low 52 bits | 64 bits, or a string | JavaScript adds two of them exactly, and the fields of an error are integers on the wire. |

`ingest` cuts its requests at the stream's position while anything is unverified. Otherwise a request of whole blocks could be accepted with
its new events before the sum has revealed an earlier difference. `import` names its stream after its contents, so it needs no
`--resume`; the sum additionally finds a foreign writer on that stream. The example producer lost its digests, which took one stream per 100,000 events.

## Names that are dropped and added again

Such a name has a new id, so the gateway offers each encoding that a replayed event has had. Accepting any of them works for one hash. For a checksum or
a sum it would need every combination.

- Hashing a record with each name's first id fails if the type changed, which is the usual reason for a drop: `5` is then an int in one record and a float in the other.
- Trying each point at which the encoding may have switched takes 1,000 checksums per block and drop, and does nothing for a sum across requests.
- Chosen: a stream stores the seq from which each encoding applied. It counts only drops whose name is declared again, so most streams store nothing.

## The budget

It is in the replicated metadata, not in the catalog. Both are applied in log order, but a catalog goes to every storage node and gateway, and stays there for `retention_ms`.

A fixed default cannot suit both 256 MiB and 256 GiB, so the leader takes a sixteenth of the smallest sequencer's limit. The limit is used because the available memory changes
all the time. CRASH-65's entry had rejected letting one small follower stop new streams. It now stops only streams below 100,000 events, and a higher limit ends that.

Evicting from the largest or least recently used window needs an index that copies of the state share and snapshots store. Instead the size limit is a function of two
counters, rounded to a power of two, so all streams are visited only when it halves. The rounding can leave over half of the spare budget unused.

**Tests.** `ReplayCheckTest`, `ReplayVerifierTest` and `WindowBudgetTest` are seeded property tests. `tests/cluster/test_old_replays.py` and `test_stream_hash_memory.py` run the commands and real limits.

**Cost.** A true replay before the window is refused unless it is in whole blocks. A resumed `import` sends its loaded rows once more, which the gateways parse and the leader hashes.
Streams never expire, so each GiB of the smallest sequencer allows 157 streams of 100,000 events or more.
