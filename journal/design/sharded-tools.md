# Import, restore and backup by several processes

## Problem

`import` and `restore` sent every row through the one log, at under a million rows per second on any cluster. Twelve
billion edges would take hours. The servers' bulk load removes that limit only if the tools divide their work too.

## Choices

| Question | Choice | Rejected option |
| --- | --- | --- |
| How do imports divide their input? | Each shard has its own files, and rows combine in shard order. | All shards take every N-th block of the same files. Each would still decompress and validate everything to count rows, which is about 40% of the client's work, and all would need the files. The price: shards cannot use `--number-rows`. |
| How does a CSV row become a record? | Through the JSON event and the gateways' parser, so both paths have the same bytes. | A direct encoder would be a second definition of the mapping. It was not built. |
| When is an import a bulk load? | On an empty cluster, from a million rows or with `--shard-count`. | Always: a small import would make the cluster unavailable for no gain. |
| What does a concurrent import do? | It waits for the bulk load, then uses the log. | Failing breaks scripts that start several imports at once. |
| Who prepares and completes a restore? | Shard 0. | Every shard: each computes another first epoch from its clock. |
| How do backup shards agree on an epoch? | `backup prepare` prints it, and the backup is the union of the shards' directories. | A rendezvous in the directory needs a common file system. |

Edges of a backup name string ids by a keyed hash, so every restore shard reads all files of nodes. That part does not
shrink with more shards. The table of ids was a hash map under one mutex. It is now a lock-free array of pointers, with
30 bytes plus the text per id: 14 GB by calculation for the 400 million nodes of scale 100.

## A mistake

A run above `max_request_bytes` is halved. A shard that ran again after it had finished sent nothing, so it halved nothing,
and its totals differed from the stored ones although its files were the same. Skipping the comparison would report
success for changed files. A finished shard now probes the limit with requests that store nothing.

## Repeating an import

A finished import runs again if another stream has written since, to restore its values. With a `sum` that added every row twice,
also when the first attempt was only killed before its last reply. The same happened to files that a shard or version 0.1.0 had
loaded, because their streams have other names. Files with a `sum` column now need `--run N` for a further run. A plain flag was
rejected: repeating a killed command with it would add a third time. Changed or reordered files are still a new import.

A wait for other shards or for the build ends after 30 minutes without progress. `--retry-seconds` is too short for that, since a
shard shows no progress while it validates its files.

## On top of 0.2.1

The sections above describe the first implementation, which was made on 0.2.0. It changed as follows.

| Subject | Change and reason |
| --- | --- |
| The table of ids | The lock-free table was dropped, because it could not spill to disk. The hash map of 0.2.1 stays, at about 50 instead of 30 bytes per id. |
| Restores through the log | They stay, for clusters below version 4 and for restores that began there. Using the log for small backups too was rejected: `--abort` and the replacement of the schema would then depend on the size. |
| Row numbers | Gone with `--id-from`, so a bulk import needs no reservation, and shards can derive ids. |
| The directory's lock | A backup shard locks one byte of the lock file for each of its partitions, so shards share a directory, and two writers of one file exclude each other. A shard's manifest has the epoch's time, since two clusters have equal epoch numbers. |
| The manifest's version | 3 only if the contents need it, so a backup without such contents still restores with 0.2.1. |

Three cases exited with 0 without their rows. All were found by reading the code.

- A shard waited for the commit while its load was aborted and begun again with other files, under the same name. A loader now
  sends its totals once more after the commit, and the leader compares them.
- A shard was repeated after another stream had deleted its rows. It now fails.
- An import was repeated after a longer `ttl`, or after a drop and a new declaration of a name. No stream had written, so it
  counted as loaded. A hash of the schema in the stream's name misses a `ttl` that is shortened and set back. The catalog's
  version changes at each hub split and starts over in a restore. Loading every finished import again would send a whole bulk
  load through the log if its command was killed after the commit. So the schema counts such changes, and the name has the count.

0.2.1 numbers a run by the events of all other streams. Two equal commands beside a live stream can then get two names, which
is harmless until a column is a `sum`. Such files get the last run's number plus one.

The test of 0.2.1 that restores 140 MB of ids within 128 MiB failed with the bulk load. The first guess was the runs, which
were bounded only by the size of their entries, although an edge's 12-byte hashes can become ids of any length. Bounding the
records was necessary, but the test still failed. The HTTP client copied each body into two alternating buffers, which grew by
doubling, up to 20 MiB each. It now sends a body in chunks of 256 KiB. The test then passed, but failed in 9 of 20 repetitions:
the ids could take half of the memory, whatever the threads needed. Their budget now excludes the threads' buffers.

Each shard first recorded its files with an event after the commit. A killed shard left no record, so imports of sums were
refused while one was missing. An import that had waited for the load hit that window in 4 of 20 repetitions. A share now names
its record, and the commit writes them all.

## Measurements

These are of the first implementation.
Scale 0.1 (12.4 million rows), 12 partitions, one replica, three storage servers. Servers and client shared 8 hardware
threads of a host with a load average of 43 to 71, so the CPU times are more reliable than the wall times. Three
alternating runs.

| Command | Wall seconds: log; bulk | Client CPU seconds | Server CPU seconds |
| --- | --- | --- | --- |
| `import` | 12.8, 14.9, 13.0; 13.1, 13.4, 9.4 | 13 to 16; 18 to 24 | 40 to 45; 19 to 23 |
| `restore` | 10.8, 15.7, 10.0; 9.7, 7.6, 6.2 | 4.3 to 5.1; 4.8 to 5.4 | 40 to 41; 20 to 22 |
| `epochgraph-bench load` | 11.4, 18.3, 8.6; 6.5, 7.2, 5.2 | 4.5 to 4.9; 3.0 to 3.3 | 41 to 43; 19 to 21 |

On so few cores the log is not the limit, and `import` gains little: the JSON parser has moved into the client. At 1.8 µs
per row, the client is now half of an import's CPU. A backup took 1.3 to 1.8 s with either version. The gain from several
machines is not measured here.
