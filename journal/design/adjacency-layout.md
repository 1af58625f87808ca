# Adjacency layout and versions

## Problem

An edge is stored under both endpoints with all its properties, in at most 48 resident bytes, nodes included, and 72 with
60 s of versions at 250,000 events/s. One half with a hashed string neighbour is already 12 bytes of incompressible key.
Updates are keyed, 60% of them insert or delete, a hub has 5 million edges, and queries read a few recent edges of a list
at an epoch that is almost always milliseconds old.

## Options

| Option | Outcome |
| --- | --- |
| Created and deleted epoch on every edge | Not built. Two 32-bit epochs on both halves are 16 bytes per edge; the budget had 6 to spare. |
| Immutable segments and an epoch-tagged delta, merged below the horizon | Not built. With 60 s of retention most of the lists that queries visit would have a delta, so the common read would merge two structures. |
| Latest state in place, undo records, **columnar** blocks with byte widths | Built: commit `6f7c0df`. |
| The same with **bit-packed rows** | Built, and chosen. |

With undo records a recent read sees one structure. An epoch is just a position in the undo log, so "did this block
change after T" is one comparison with a word in the block's header, and the horizon frees versions by unmapping.

The first sketch had one undo chain per list. That fails on a hub: a read at a 60 s old epoch would walk 1.2 million
records for any block. Chains are per block instead, and a split divides the chain. Merging two blocks waits until one
chain has expired; otherwise the deleted prefix of a hub would collect into one long chain again.

## Rows against columns

`partition-bench --scale 0.1 --partitions 6 --seconds 6 --hub-owner`, commits `2b2470d` and `6f7c0df`. Two sessions of five
alternating runs on a shared machine; medians, with the range of all ten runs in brackets.

| | Bit-packed rows | Byte-wide columns |
| --- | --- | --- |
| Bytes per edge | **43.5** | 45.4 |
| Apply during the load, ns | 693, 989 (645-1,129) | **582, 917** (552-1,034) |
| Apply during the stream, ns | 776, 1,211 (713-1,533) | 785, 1,324 (645-1,359) |
| A card's last minute, prefetched, ns | 348, 442 (290-741) | 320, 582 (259-612) |
| The hub's 5 s window, µs | 87, 109 (83-177) | 78, 137 (75-143) |
| Checkpoint load, ns per half-edge | 19, 25 (18-43) | 24, 45 (22-49) |

I expected columns to win on filtered reads and to lose on updates. Neither shows above the noise: a typical list is ten
cache lines in either form, and they are fetched together. Columns load 7-16% faster, probably because byte widths leave
headroom and blocks are re-encoded less often (the commit message of `2b2470d`, "not faster", was written before these
runs). Rows won because memory is the target with no margin: a process adds about 3 bytes per edge to the figure above.

## Changes, each with its own gain

| Change | Gain |
| --- | --- |
| First version (`b6857d1`) | 45.8 bytes per edge; 1,390 ns per half-edge loaded (1,082-1,522) |
| Column descriptors of 8 bytes, not 12, with a 34-bit floating base; 8-byte size classes; exact branch vectors (`110e09b`) | 2.3 bytes per edge, together. I had counted only rows: by calculation, the headers of a node's three short lists were a fifth of all memory. |
| In the same commit: re-encode column by column, and no chain walk when an append splits a block | 989 ns (882-1,129), together. The profile had shown 16% in re-encoding and 8% in reading undo records. |
| 32 KB slabs whose large classes divide them evenly; earlier compaction (`19c7a66`) | 1.0 byte per edge. A partition of 90 MB was paying for 112 half-empty 64 KB slabs. |
| Prefetch a whole block before scanning it (`a1e7998`) | A card's last minute without batch prefetch: 931-1,562 ns before, 693-837 after. |
| Batch prefetch across 16 lookups, one pass per dependent load | Reads are 2 to 3 times faster than single ones. Apply uses the same code; it was not measured without. |
| Rows written after a tombstone are listed (`1364c02`) | See below. |
| Pace the sweep (`a1e7998`) | Not measured by itself. A sweep costs about 0.08 s of CPU per replica, and all 180 started theirs at the same epoch. |
| Keep a reserve of empty slabs while a partition is written (`1a2a013`) | Costs up to 2 bytes per edge under load. One sweep had split a fifth of a cluster's huge pages (3.3 to 2.6 GB); the effect on latency was not measured. |
| `-O3` for the module; prefetching the next sibling block | No gain above the noise. The first was dropped, the second kept. |

## Node deletes: a wrong guess

Rows carry no creation time, but a tombstone must kill only the rows written before it. The first version asked the
block's undo chain for the row's last write, on the theory that rows with a deleted neighbour are rare (0.1%). They are, but
the chains of a hot hub are long. With 200,000 updates/s on an unsplit hub of 500,000 edges:

| | Chain search | List of later writes |
| --- | --- | --- |
| Longest sweep step | 111 ms | 0.4 ms |
| Full scan at the latest epoch | 116 ms | 5.5 ms |
| Checkpoint, per half-edge | 166 ns | 17 ns |

(Single runs, the first on a busier machine.) A write whose neighbour has a tombstone is rarer still, so those writes are
now kept in a B-tree beside the tombstones. Tombstones no longer hold back the undo log either. I found this because a
cluster run with splitting disabled had stalls of up to 3 s that its average load did not explain.

The deleted node's own lists need no tombstone: the delete ends an *incarnation*, and a new one is chained in front.

## Other decisions

- **Extendible hashing for nodes.** A flat table of 6.7 million nodes would pause to rehash. Splitting a 2 KB segment does
  not, and its hash order gives label scans and checkpoints a cursor that is the same on every replica. The hash is
  keyed, because chosen `int` ids could otherwise inflate the directory.
- **The digest hashes effects, not contents:** what each record found and left. A content hash would have to remove dead
  edges at the epoch of their death, which is exactly the scan that tombstones avoid. It does not detect corrupted memory
  until a record touches it.
- **Checkpoints copy blocks as they are** unless they changed after the epoch or hold dead rows. A production-size
  partition (401 million half-edges, 7.3 GB) loaded in 16.0 and 18.7 s of CPU time.
- **Versions of a bulk load** are 36 bytes per edge until the horizon passes, so memory sampled at the end of a one-minute
  load reads 79 bytes per edge, and 49.8 a minute later (60 partitions in 10 processes, before the slab change). Undo
  records that hold only a row index would save about two thirds of that, which would still exceed 48. Not built;
  [write-path.md](write-path.md) has what was built later.

## Tests

`partition_model_test.cc` interleaves small steps of apply, maintenance, scans, checkpoints and restarts on two replicas of
up to three partitions, against a reference graph. About 1,000 seeds were run. It found one bug, a leak: a fragment
kept rows whose edge had moved away, if their neighbour was cut over while the fragment's own node was still preparing.

Of ten planted one-line defects it caught eight with its default 24 seeds. The survivors:

- copying a block into a checkpoint although the cursor is inside it, which needs a merge exactly at the cursor;
- taking the append shortcut in a split although the chain has old rows, which needs a deleted key above the appended one.

`partition_test.cc` has a test for each now.

## Not reached

Apply was meant to cost well under 1 µs per half-edge. It costs 0.54 µs on a hub that is in the cache, and 0.7 to 1.5 µs
on the payments stream, depending on the machine's other load. The profile is flat: waiting for prefetches, decoding the
record and hashing its string ids, re-encoding and moving blocks each take a tenth to a fifth.
