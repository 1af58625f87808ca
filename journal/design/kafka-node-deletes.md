# Node deletes in a topic with several partitions

## Problem

Kafka orders nothing across partitions, and a node delete does not commute with an upsert that names the node. Up to 0.2.1 the source
[merged the partitions by timestamp](kafka-continuity.md#node-deletes-across-partitions). A producer clock 50 ms behind brought a deleted account back
(WRONG-15), a slow broker clock dropped a legitimate upsert (LOSS-50), and one partition without a leader stopped all (CRASH-30).
A correctly ordered pair got the same anomaly as a wrong one, because both leave the same logs.

## Options

They were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Merge by timestamp | As good as the clocks. It also took a sample of the end offsets before each release of messages. |
| Suppress a deleted id for a duration | The duration runs on epoch time, so a backfill and a live consumer give different graphs. |
| Suppress every deleted id for ever, by default | Silently loses the upserts of a producer that reuses ids. |
| **The user declares `final` or `ordered`; otherwise a delete halts** | Chosen. |

With `final`, a suppressed edge must still create its other endpoint, or that node would exist in only some orders.
Without a declaration, the partition count is confirmed after the delete was read, since a partition added meanwhile may hold an earlier upsert.
`"on_invalid": "skip"` does not pass such a delete: the message is valid, and a source that skipped every delete would look healthy.

## Existing sources during an upgrade

At cluster version 3, replicas of 0.2.1 cannot suppress, and its gateways cannot read a declaration.

| Option | Verdict |
| --- | --- |
| Keep the merger until version 4 | Keeps the bugs and the code. |
| Hand the source to a gateway of 0.2.1 | Keeps the bugs, and ends with the last such gateway, before a declaration is possible. |
| Assume `final` or `ordered` | Either loses data for some producer. |
| **Halt at the first delete** | Chosen. Nothing is lost, the status names the source beforehand, and `source skip` works at version 3. |

The halt lasts until the last node is upgraded and the source is put again. Upgrading the gateways last keeps that short.
