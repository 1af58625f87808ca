# A recovery refuses whatever its files do not prove

**Problem.** `backup recover` took a majority of the replicas as proof of every acknowledged event, although one of them could be an old disk (LOSS-66). It took
an old sequencer's positions as the streams' positions, so Kafka sources and idle producers applied events again (LOSS-29). That revived deleted nodes, and with
merge rules it would add to a `sum` twice.

## Replicas

Each absent or damaged replica needs `--missing NODE`. Unlike `--allow-loss`, it disables no other check. Both leave their causes in the manifest.

The rows of a bulk load are in no WAL, only in the checkpoint that each replica writes at the commit. The recovery's replay would have passed over that epoch and exported an empty
partition. A replica whose checkpoint precedes a commit in its WAL now ends before that epoch, and counts as damaged.

## Positions

The position slice now has every position that an epoch changes, each stream's sum, and the anchors, bindings and topics of sources. None of these holds a secret or a message.

- It is also sent for epochs without events. Otherwise a source's first offsets and a bulk load's position would leave no trace, and the absence of a slice would prove nothing.
- Without the sum, the [rule for replays](replay-rule.md) would refuse every replay after a recovery, since a WAL has one hash per stream and epoch. All hashes would cost 4 bytes per event on every storage node.
- A restore installs up to 250,000 streams, so its slices only say that they are partial. Nothing is proven across such an epoch.

| Option for unproven positions | Result |
| --- | --- |
| Always ask for all positions | A WAL that reaches back to the sequencers' state proves them. An option that is always required would be passed unread. |
| Let `recover` fail until they are given | The graph would stay unreadable until the owner of every idle producer is found. |
| Warn only if the schema has a `sum` | A repeated upsert also undoes another stream's delete. |
| Chosen: the restored cluster refuses that stream until `backup confirm` | Readers and proven writers start at once. |

The refusal is `UNAVAILABLE`, because producers keep and retry such a request, and may discard one that got 400. Its records are among the metadata of sources, which backups already carry.

**Wrong guess.** A source that is created again with `"start": "latest"` was expected to stay refused. With its offsets recovered it counts as started, so it continues at them and skips nothing.

**Tests.** `LoggedPositionsTest` is a seeded property test over histories with upgrades, restores and lost epochs. `tests/cluster/backup/test_recovery_proofs.py` runs the commands.

**Cost.** Each storage node logs up to 11 more bytes per stream and epoch, and a Kafka partition's name, offset and anchor. A sequencer keeps 32 bytes per stream and retained epoch.
The effect on throughput was not measured. Nothing restores an event whose copies are all gone, and a misstated position of an unproven stream still loses or repeats events.
