# The cost of large values and hot elements

## Problem

Three legal inputs stopped a cluster, and replication masked none of them, because replicas are deterministic.

| Input | Effect | Cause |
| --- | --- | --- |
| 5,000 int updates of two edges with a 500 KB string | Every replica ran out of memory, again at each restart | Each undo record copied the whole row |
| 100,000 int updates of a node with an 8 MB string | Minutes of apply | The property list was rebuilt and hashed each time |
| A read, 15 s back, of a node with 20,000 updates/s | All replicas blocked for seconds | The read walked the whole undo chain, uncharged |

Reading the code found more of the same kind: the fragment of a hub copied strings at each update, a block split walked
the whole chain, an index kept values that no epoch could see, and a node that is deleted and created repeatedly had a
linked list of incarnations that both reads and the sweep walked.

## Strings

Options: reference counts on every string; undo records of changed columns only; or pointers in undo records, with
deferred freeing. Counts need a pass over expired undo records, which are now unmapped unread. Column deltas make an old
read combine all later records. Deferred freeing needs neither: a replaced string waits in a queue until the horizon
passes. Only strings above 256 bytes have a count, so that a fragment can share them.

An undo record is now at most about 21 KB, so none spans two chunks, and its view ends with its chunk. That removed the
padding that the faster varint had needed.

An update still decodes all numbers and short strings of its element. With 1,024 properties that is bounded and charged.

## Old reads

| Option | Why not |
| --- | --- |
| Only one version per epoch | Still thousands of records per property, and no bound for a block whose keys keep changing |
| Skip pointers | They skip by position, but a read needs the oldest record of one key; a split would have to rebuild them |
| A cache that the first read builds | That read is unbounded |
| An ordered index of all records | About 110 bytes and a B-tree insert for every update |

The choice is the index, but only for chains that grow long; the length fits into spare bits of the chain's head. The payments
graph has the same bytes per edge as before. A scan of an indexed block can be suspended every 32 keys. Older
incarnations moved into an ordered map.

Wrong guesses:

- Counting only records with an old row does not bound a chain. Inserting and deleting new keys in one epoch writes none.
- A split cannot read all old rows of an indexed block, so both halves inherit its column ranges. The first version then
  overwrote them with the ranges of the current rows, and a filtered read at an old epoch lost rows. 450 seeds of the
  model test passed; a reference test with a hot list found it at its third seed.
- Searching the chain for a repeated update of any row, and merging old rows with a second key lookup, looked free.

| Instructions, in millions | Before | First version | Final |
| --- | --- | --- | --- |
| `Partition::apply_step` | 3,798 | 4,002 | 3,907 |
| `Snapshot::scan_edges` | 2,380 | 2,579 | 2,364 |

These are from callgrind on `partition-bench --scale 0.005 --partitions 4 --seconds 4 --hub-owner`. In three alternating
runs with `--seconds 130 --hub-owner` on a busy machine, apply took 1,250 to 1,498 ns per record before and 1,243 to
1,412 ns after. 100,000 updates of a 70 MB node are acknowledged in 0.5 s.

## Value limits

A gateway cannot know how large an element already is, and a replica cannot refuse an acknowledged event. So the bound of
an element has to follow from limits per property.

- One limit for all 1,024 properties would be about 200 KB.
- Dividing a total by the number of declared strings makes valid events invalid when the schema grows, and values that were
  stored under the higher limit break the bound.
- A limit by the position of the declaration never changes, since schemas only append. This is the choice: 8 MiB, 1 MiB and
  32 KiB, which add up to less than one message.

The price is that a legal node can have 206 MiB. Returning it took 4 to 6 s on a busy machine, and that run logged loop
iterations of up to 1.9 s.

A cluster that 0.1.0 wrote, with a 55 MB string, nodes of 70 MB and 300 MB, 128 adjacent edges of 2.2 MB and a request that
had crashed all its replicas, was opened, copied to a peer, backed up and restored. So was its backup from 0.1.0. The 300 MB
node exceeds the limits of a query, and is readable only by property.
