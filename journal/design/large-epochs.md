# Large epochs

## Problem

A delivery carried an epoch's slices for all replicas of one storage node in one message, of at most 256 MiB.
A node delete, or an update of a replicated index, is in every slice. So 50,000 upserts of an indexed string of
1,000 bytes, a legal request of 53 MB, made a delivery of 400 MB on a cluster of 8 partitions and 3 storage nodes.

The test was worse than expected. The epoch was committed, so every member tried to send it, dropped the
connection, and tried again. Building the message stalled the sequencers for 1.1 s, and they reached term 10
within 30 s. No later epoch could close, and a restart would have replayed the same entry. Edges alone cannot cause
this under the default settings, since an edge is in at most two slices.

## Options

| Option | Verdict |
| --- | --- |
| Refuse such requests | Not enough alone: a node can gain replicas after the commit. A delivery must also arrive within the subscription's timeout of 400 ms, which a slow network misses far below 256 MiB. |
| Send the shared records once | Changes the WAL's format, and moves the merging of slices to the storage loop. |
| One subscription per partition for that epoch | The node merges its subscriptions again at once, and the timeout remains. |
| **Send the epoch in parts** | Chosen, with a refusal far above. |

An epoch with more than `max_delivery_bytes` (16 MiB) for one node goes out in numbered parts of 1 MiB, which
the member copies one at a time from a cursor. Each part restarts the timeout, and a gap starts the epoch again. The
node still writes the epoch as one WAL record, of at most 4 GiB, so the leader refuses a request whose shared records
exceed `max_broadcast_bytes` (1 GiB) on one node.

The request above is now acknowledged in 5.5 s, without an election, and the next one in 6 ms (one run, on a busy
machine). The storage loops stall for 0.8 s, probably to copy the record. In 30% of its seeds the simulator sets
`max_delivery_bytes` to 1 KiB or less, so parts meet loss, reordering and changes of member.
