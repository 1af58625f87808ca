# R8: a source's age can be too small (open)

**Found in** the project's records.

**Symptom.** Messages without `acks=all`, and those that the gateway's brokers lack while they are cut off from their controller, do not count toward `age_ms`.

**Cause.** The age rests on the offsets that the brokers report. This is the remainder of [WRONG-1](WRONG-1-deposed-kafka-leader.md).

**Reproduced** on Apache Kafka with three replicas and `min.insync.replicas` 2. After a follower was killed, the leader acknowledged a message with `acks=1`, and reported the old end offset for 9 s.
A query 2.5 s later lacked the message, with an `age_ms` of 150.

**An experiment with the log's end.** `ListOffsets` with the debugging replica id -2 returned an offset that covers that message. It was not built into the gateway:

- That offset also covered a message with `acks=all` that was not yet acknowledged. The offsets do not tell the two apart, so each crash of a follower would fail the bounded queries of every topic with traffic for 9 s.
- A follower answered it with its own offset, where it refuses a consumer. So the request no longer proves that its receiver leads.
- librdkafka's offset calls take no replica id, so its source would need another change.

**What no reader can see.** A leader that is cut off from the gateway and from its followers acknowledges messages with `acks=1` until it learns of its successor. The gateway's input equals that of a crashed leader, after which the source must become fresh again.

**Cut-off brokers.** The replicas that the gateway knows all name the old leader, while the controller has moved the partition to others. Their replies to a consumer equal those for an idle topic whose controller is down.
Only a request that needs the controller tells these from a healthy idle topic, and it would fail all bounded queries while the controller is down. That was not tried. A heartbeat message is no such request, because the cut-off replicas still acknowledge it together.

**Test.** `tests/peers/kafka/test_source_age.py` is the expected failure of the first case.
