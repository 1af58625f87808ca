# Dictionary codes and packed UUIDs

## Problem

Each string of a half-edge had its own allocation. A payment with a UUID id and six short strings had 14 of them, and the
UUID also had an 8-byte hash in each key. The production profile took 292 bytes per edge without versions; the target is 96
with them. A block with any string also made the checkpoint writer and the graph hash go row by row.

## Strings

| Option | Result |
| --- | --- |
| A dictionary per block | Most lists have a few dozen rows, so it would repeat nearly every string |
| Short strings inside the 64-bit cell | No state, but 7 bytes at most, and 24 bits for a currency that needs 6 |
| An append-only dictionary per property | Values such as dates fill it with dead entries, and it never recovers |
| A reference-counted dictionary per partition and property | Chosen |

A cell is a code up to 4,095, or an address as before, so blocks bit-pack codes with no change. A string gets a code if it has
at most 256 bytes and one is free. Nothing measures cardinality. A property with unique values wastes at most 0.3 MB of
entries per partition, and a block that mixes codes and addresses needs 47 bits per cell. Undo records hold no references:
a code is reused only when the horizon has passed its last release.

Once a dictionary has been full, one string may exist with and without a code. Until then equality is a plain cell filter,
which also prunes subtrees. Set filters compare codes for coded cells and text for the others. Ranges compare text.

## UUIDs

| Option | Result |
| --- | --- |
| Two columns beside the hash | 24 bytes per half |
| The first 64 bits as the key id | Parallel edges whose UUIDs share a prefix would collide |
| Key id = high half XOR SipHash(low half); the text cell holds the low half | Chosen: 16 bytes, and collisions as rare as before |

The cell must differ from an address, so UUIDs with one reserved fourth group stay text. The keys of UUIDs differ from those
of 0.1.0, so the loader upserts the rows of a version 1 list with string ids one by one. UUIDs in node ids and properties
stay text: there are 30 edges per node, and a property has no key to hold half of its bits.

## Measurements

`partition-bench --profile production --scale 0.05 --partitions 2 --seconds 4 --flagged-accounts 1000 --hub-owner`, before
lists were in time order. One run each, at the same time, on 32 cores with a load average near 90, so times are rough.

| Figure | Before | After |
| --- | --- | --- |
| Graph bytes per edge; versions | 291.6; 21.8 | 79.7; 13.6 |
| Apply per record: load; stream | 5.1; 3.4 µs | 3.5; 2.9 µs |
| A card's last minute, prefetched | 0.84 µs | 0.67 µs |
| Checkpoint size | 519 MB | 198 MB |
| Checkpoint per half-edge: write; load; verify | 2,263; 251; 118 ns | 92; 60; 32 ns |

The fields of a payment's two rows add up to about 65 bytes: 32 of id, 14 of neighbours, 8 of codes and 11 of numbers.

With lists in time order and their indexes, one of 60 partitions at scale 1 (`--seconds 70 --flagged-accounts 14000`) has
95.5 bytes per edge in the graph, of which 5.6 are allocator slack. Versions took 12.8 more, and 8.9 after small cells moved
into the tag bytes of undo records. With 0.7 of property indexes that is 105, so the target is missed by 9 bytes.

## A failure

Checkpoints first began with whole dictionaries. Those include the strings of deleted and expired edges, so
`test_removed_values_leave_all_files` found them on disk. The writer now collects the codes of the rows that it writes, and
appends only those strings. That adds a pass over the code columns, which the table above does not include.

## Left open

- A string that was stored without a code gets none until it is written again.
- `graph_bytes` does not count the dictionaries.
- Branches keep a 16-byte range per block for the UUID's cell, which no filter uses.
