# CRASH-98: one unreadable block prevents every start

**Found by** a model tester of durability.

**Symptom.** With `EIO` at one offset of a checkpoint, a WAL segment or a sequencer's log, each start ended with `Input/output error`, although the node had healthy
peers. Overwritten bytes at that offset were repaired.

**Cause.** `read_at` returns `kIoError`, and recovery tolerates only `kDataLoss`.

**Fix.** `read_at` repeats a read that fails with `EIO`, `EBADMSG` or `EUCLEAN` three times, 100 ms apart, and then returns `kDataLoss`. So every reader applies its rules
for a wrong checksum, and a node without peers still stops with its data unchanged. The log's end file and the headers of a run file, whose readers tolerate a wrong
checksum without an error, do the same for an unreadable block.

**Cost.** A device that fails reads for over 300 ms during a start, but accepts the removal of files, now causes a copy from the peers. At first the node discarded its files
without asking whether a peer still had the data, which caused [LOSS-400](LOSS-400-brief-read-outage-discards-all-replicas.md).

**Test.** `test_node_with_peers_repairs_an_unreadable_log` fails without the fix, for a WAL and for a sequencer's log. The tester's script also covers a checkpoint.
