# R18: a second stall after the consumer, a broker and the registry were killed

**Found by** [a run at 250,000 messages/s](../design/mapping-cost.md#on-an-idle-machine). A stall of several seconds began 17 s after the restarts, and gateways reached no leader with a quorum.

**Repetition.** One run for each location of the brokers' logs, on 11 or 12 CPUs of a machine with a load average above 100. Other work left them about 6 cores, so only the stalls mean anything, and not the latencies.

```sh
scripts/bench --profile checkout --scale 0.01 --flagged-accounts 1000 --partitions 6 --storage-nodes 3 --gateways 3 --kafka --kafka-format avro \
  --query-rate 1000 --event-rate 150000 --seconds 58 --fault kill-consumer+broker+registry
```

| Brokers' logs | In memory (55 s) | On the cluster's disk |
| --- | --- | --- |
| First stall, mostly the election of Kafka's leader | 13 s | 13 s |
| Backlog | Fell from 2.1 million to 60,000; this run was behind before the fault | Gone 17 s after the restarts |
| Wrong answers; lost or repeated events | 0 of 63,186; 0 | 0 of 69,289; 0 |
| When the brokers' first segment reached 1 GiB | No stall | 3 GB were written within 2 s, and ingestion fell to 44,000/s for a second |
| Longest `fdatasync` of a separate process then | 7 ms | 364 ms; at most 60 ms in every other second |
| Elections of a sequencer after the start | 0 | 0 |

**Likely cause.** The stall of several seconds did not recur, and neither did its message. A shorter one did, at the end of the brokers' first log segment, which all three flush to the disk on which the sequencers sync.
A segment holds 8.7 million of these messages. At 250,000/s that is 35 s of load, or the 27th second of the run if nothing delays the producer; the stall began in the 32nd, behind the fault's backlog.
A sync of 364 ms already exceeds `election_timeout_ms`. [Earlier runs](../design/runs-cluster-version-4.md) had that stall without any fault. It is inferred, not shown, that the original stall was this one.

**No change.** The manual already says to give brokers their own disks. [The recovery check](../design/recovery-check.md) kills and pauses a broker under load.

**Test.** None, since a small cluster does not show it. A preloaded library blocked `fdatasync` in all three sequencers for 0.4, 1 and 3 s, twice each, with one request in flight.
Each acknowledgement came within 10 ms of the block's end, and the leader stayed the same. That wait is required for durability. The longer stall needs the load, or has another cause.
