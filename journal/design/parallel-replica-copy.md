# Copying a replica from several peers

The design and the measurements below are those of [commit 25a88fa](unreleased-work.md). [The port](#the-port) differs.

## Problem

The target is to rebuild a replica of 6.6 GB in 45 s, or 150 MB/s. The copy had four lower limits: one peer at 64 MiB/s, one
batch in flight, one loading thread, and that thread's waits for the disk. Raising the rate of one peer would not do: it
serializes on its main loop, and serializing takes about 2.2 s of CPU per GB.

## Options

| Option | Verdict |
| --- | --- |
| Send byte ranges of the checkpoint files | The replicas' files have different epochs and layouts |
| Keep each peer's part as a section of the file, with its own dictionary | A new file format, and every restart would translate codes |
| Send one peer's dictionary to the others, which encode with it | Puts the work on the machines that serve queries |
| Peers write ranges of nodes at one epoch, and the receiver joins them into an ordinary checkpoint | Chosen |

## Design

- Each peer pins an epoch and offers it with all later ones. The receiver takes the newest offer. Asking a second peer for the
  first one's horizon would fail, because horizons move with every epoch.
- A section is a range of the graph hash's shards, of about 128 MiB. A peer gets the next section when it has sent one, so a slow
  peer sends few. Each peer has a window of six batches.
- A section announces each dictionary code before its first use. The `CheckpointMerger` keeps a code where it is free, and encodes
  blocks again only for a section that conflicts. The sum of the sections' hashes verifies the result.
- If the headers differ, or the peers together have more codes than a dictionary, the copy repeats with one peer. If a peer
  fails, the copy starts again without it; keeping the finished sections was not built.
- Loading runs on half of the cores, and overlaps with writing the file.

## Measurements

One partition of 60 million half-edges (990 MB) and three replicas on one host with a load average of 55 to 65, at 1,000
queries/s and 4,200 events/s, with `retention_ms` 10,000. One run each, so the gains of the single changes are not separated.

| Figure | Before | After |
| --- | --- | --- |
| From the start with an empty disk until serving | 20.7 s | 6.6 s |
| Bytes from the two peers | 990 MB; 0 | 568 MB; 422 MB |
| Query p99 of the 45 s run; its worst second | 5.2 ms; 10 ms | 6.7 ms; 19 ms |
| Failed queries | 0 | 0 |

At that rate a full-size replica would take 44 s. It was not measured, and the receiver's disk must sustain the rate. With the
production profile, 317 MB from two peers took 2.4 s.

## The port

The later protocol had gained spill files, memory waits and slow-link rules, all per transfer. So each section is now an ordinary transfer with one batch in flight, and a peer sends up to four at once
instead of using a window. All sections start together, so a slow peer is not relieved. Loading uses one thread. Any failure falls back to single peers, as does a cluster below version 4.

- A copy from several peers may have the damage of any of them. Its [origin](../../src/rpc/dispute_messages.h) is then `kSeveralCopySources`, and its digest forms a majority with none until the samples have covered it.
- Headers differ while only some replicas have built a hub's fragment. One of six copies in a history that splits hubs constantly fell back for that reason.
- Under a rate limit per peer, the simulated copies take half as long; three tests that depend on a copy's duration had their rates halved.

From an empty disk to a stored checkpoint of 311 MB, on ten CPUs of a busy machine without load on the cluster: 6.3, 6.3 and 6.4 s before; 7.4, 4.2 and 3.8 s after.
The runs did not alternate, other changes lie between the two builds, and the slow first run is not explained.
