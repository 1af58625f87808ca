# Kafka sources: the same log, the same order

[Halts](kafka-halts.md) and [declared node deletes](kafka-node-deletes.md) have since replaced the merge and the limits on invalid messages.

Version 0.1.0 saved only a topic's name and offsets. Pointed at another log, it reported `running` with no lag
and applied 30 of 130 messages. A backfill re-created 400 of 1,000 deleted nodes, a compacted topic lost
properties, and a topic of invalid messages looked healthy. Options were compared by reasoning and by reading
librdkafka 2.15.1; the chosen ones are tested against Kafka 4.1.2.

## Is it the same log?

| Check | Detects | Misses |
| --- | --- | --- |
| Cluster id and topic id | Another cluster, a re-created topic | Truncation; brokers without topic ids |
| The leader epoch of the last message | Truncation, even if that message was compacted since | A log that reuses the epoch |
| Reading the last message again, against its hash | Any replaced log | A compacted or deleted message |
| A saved record of the halt | A log that has grown past the position since | |

Each covers a case that the others miss, so all four are used. The epoch and hash are metadata updates of each
batch, and so commit with its offset. `"earliest"` is now resolved once and saved: before, a partition at offset
0 resolved it again after a `DELETE`, and skipped what retention had removed.

Wrong guesses:

- librdkafka would report a re-created topic. It adopts the new topic id at the old offsets, with a FIXME and a
  debug line. Asking for the id once per chunk would not cover messages prefetched in between. The reader
  enables that debug context and matches the line, which is written before the id changes. The version is
  pinned, and `test_topic_is_recreated_under_a_paused_consumer` covers it.
- An end of partition below the position would prove truncation. A new leader's high watermark can lag, and the
  halt is permanent, so the leader epoch decides.
- Debian's mock cluster would work unchanged with the newer client. With two partitions on one broker, one
  ListOffsets request resolved only the first. Unresolved partitions are now requested one by one, which also
  yields the cause for a partition without a leader.

## Node deletes across partitions

An edge has two endpoints, so no key puts it with the deletes of both.

| Option | Verdict |
| --- | --- |
| Refuse `delete_node` in a topic with several partitions | Right, but the main workload has node deletes, and its topics are partitioned. |
| Drop or re-delete upserts that are older than a delete | Needs every delete's time for ever, and applies events that nobody sent. |
| Merge the partitions by timestamp | Chosen. Every result is still an interleaving of the partitions. |

An empty prefetch queue proves nothing after a pause or an outage, so a message is released by a sample of the
end offsets taken after it was seen. That costs one or two round trips of latency, and one unavailable partition
now stops the others; `age_ms` grew in that case already. A topic with one partition skips all of this.

Three details were needed beyond a plain merge. A timestamp in the future would starve its partition under load,
so a message that two samples have covered goes before all newer ones. A producer sends hundreds of messages in
a millisecond, so tied deletes look ahead for upserts of their node. And batches of different partitions are
accepted in any order, so the reader waits for acceptance between conflicting messages. Waiting at every delete
would cost a commit for each of 50 deletes per second; it waits only if the node is among the last 200,000 named.

In a backfill of 32 partitions, the reader thread used about twice the CPU time of 0.1.0's (three alternating
runs on a busy machine, so no rates are recorded). The largest items in its profile are the table of named nodes
and the scan of the partitions' heads. Neither was tuned.

## Compaction

| Option | Verdict |
| --- | --- |
| Refuse compacted topics | Stops live consumers, whose result is right. |
| Require every upsert to carry all properties | Misses a key that several elements share, and refuses old messages once the schema grows. |
| Halt at a missing offset of a compacted topic | Chosen: the removed message is unknown, so only the user can say that it did not matter. |

librdkafka hides transaction markers, so they count as missing offsets too. The policy is requested at the first
gap, so a topic without transactions or compaction needs no new permission.

## Invalid messages

A limit on consecutive messages misses a topic in which three of four are invalid, and a ratio misses a short
topic. So there are two limits: 10 at the end of the log, and an excess of 100 anywhere. The numbers are
judgement. Invalid messages are deferred until a valid one follows, so a halt usually leaves them in Kafka, and
correcting the schema applies them in order.

## Secrets

They are encrypted on the gateway with libsodium's secretbox, under keys derived from the cluster secret. A key
in the sequencers' directories would protect nothing, and passwords in files on each gateway would break the
documented `PUT`. During a rotation a gateway encrypts under both secrets, and does so again only if its
current one is missing. Removing the old ciphertext in the third pass was rejected: old log segments keep it
anyway. For the same reason, a password that version 0.1.0 stored stays on disk until the log is trimmed.
