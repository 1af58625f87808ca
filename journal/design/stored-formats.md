# Stored formats that can change

## Problem

The codec writes a struct's fields in order, without tags, and 0.1.0 stored its messages directly: the WAL
held `DeliveredEpoch`, and four kinds of file held `Catalog`. Adding one field to a message compiled, passed
every test on a new cluster, and made old files fail as corrupt. A node that finds corrupt files discards
them and copies a peer's, which is the worst reaction when all peers have the same files. Log entries had no
version, and the hash chain covers their bytes, so they cannot be rewritten.

## Options

| Option | Result |
| --- | --- |
| Tagged fields, such as Protocol Buffers | Still needs the old decoder for 0.1.0. An old replica would skip a new field silently and diverge, so a cluster version is needed anyway. |
| A version in each file header only | One segment holds entries of both versions after an upgrade, and a leader sends old entries to followers without their file. |
| Rewrite all files at the first start | Changes the chain hash, so replicas would take the log for a fork. |
| **A prefix on each value that no old value can start with** | Chosen. The old values start with a varint, and the writer never emits the two-byte zero `80 00`. Costs 3 bytes per entry. |

Stored structs are copies of the structs in memory. Writing out both conversions for each would have
repeated every field twice more, and a forgotten field would compile. `convert_fields` converts by position
and has a `static_assert` on the field count. Golden bytes catch what it cannot: reordered fields and
renumbered enums. The version 1 bytes came from a program compiled against the sources of 0.1.0.

A newer version fails with `kIoError`, not `kDataLoss`, so that no recovery path discards the data.
`ByteReader` carries the distinction, because a new catalog can be nested in a WAL record of an old version.

## The cluster version

The leader polls all nodes with two messages of their own, and only while the cluster is below its build's
version. Adding the version to progress reports, peer updates and feed subscriptions would have needed three
changes and a rule for stale reports. Only the replies of one round count together, so a rolled-back node
withdraws its support within a second.

Version 2 of the stream state and of the snapshot file is written even at cluster version 1. No node of 0.1.0
can join, and gating would have dropped the sampled hashes at each restart for as long as one node is down.
