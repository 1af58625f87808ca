# LOSS-24: different events under old seqs were acknowledged and dropped

**Found by** the project's records, and confirmed by a model tester of histories. At position 110,000, 998 new
events with seq 2 to 999 got 200.

**Cause.** A skipped event without a stored hash counted as equal.

**Fix.** The leader refuses a request of which no event can be compared, with the field `uncompared_count`. That
covers any number of events beyond the last billion or from before an upgrade. So that ordinary replays are still
skipped, the space that the samples need only after a billion events now holds the hashes of up to a million more
recent events. `ingest` and `import` pass such refusals, but a part of their input must be compared.

A stream also keeps a checksum of each block of 1,000 events among its latest 20 million, which is what fits into its
bound of 4.5 MB. Every such block that lies whole in a request is compared. The checksums of an older state are computed
from its recent hashes, and are stored only from cluster version 3 on.

**What remains:** beyond the latest million events, a difference is missed if it is at no sample and in a block that the request
covers only in part, or that is older than 20 million events. Detecting any one differing event of any request takes some bits for
every event ever accepted, which no bounded state has.

**Rejected.** Refusing every request with an uncompared event would fail all deep replays, such as a repeated
`ingest` of a large file. Accepting a request because its predecessor was compared brings back the loss of 999
events. Cumulative checksums in place of the samples would compare nothing of a request without a whole block, and
half of a sample's bits for each would let one different request in 65,536 pass.

**Test.** `tests/cluster/test_old_replays.py` fails with 0.2.0. `tests/known_bugs/test_streams_and_restores.py`
shows what remains.

**Cost.** A true replay of under 1,000 events that is over a million events old can get 409, which the interface did
not foresee. Directly after the upgrade that distance is 100,000. A stream reaches its bound of 4.5 MB after a
million events instead of a billion. Version 3 of a stream's state holds the checksums.

**Closed** by [the rule for replays](../design/replay-rule.md): no event is skipped without a comparison.
