# R8: a source's age can be too small (open)

**Found in** the project's records. No new fix was tried.

**Symptom.** Messages without `acks=all`, and those that the gateway's brokers lack while they are cut off from their controller, do not count toward `age_ms`.

**Cause.** The age rests on the offsets that the brokers report. This is the remainder of [WRONG-1](WRONG-1-deposed-kafka-leader.md).

**Suggested fix.** A heartbeat message through the topic would close the second case, but needs the right to write.

**Test.** None.
