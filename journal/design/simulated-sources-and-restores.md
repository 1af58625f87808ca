# Kafka sources, backups and restores in the simulation

## Problem

Most bugs of 0.2.1 were in sources and restores, and [the simulation](simulation.md) ran neither. Their code blocks: a source has two threads that wait for librdkafka,
and the tools wait for HTTP replies on several threads.

## Options

| Option | Verdict |
| --- | --- |
| Rewrite the reader and the tools as state machines | Not built. A session and a restore each wait in over a dozen nested calls, so the rewrite would be the largest source of new bugs. |
| Real threads that run one at a time | Not built. Each switch would wait for the kernel's scheduler, on a machine that CI saturates. |
| **Fibers behind `ThreadRuntime`** | Chosen. The blocking code keeps its form. A fiber runs inside a task of its process's loop, so it pauses with the process. A kill unwinds it with an exception from its current wait. |

`KafkaClient` and `HttpTransport` are the other two interfaces. Everything above them is production code: registry, supervisor, consumer, reader, session, gap verifier,
mapping, quarantine, the HTTP routes, `backup` and `restore`.

## Checks

Each topic partition is one more stream of the reference graph, and a reply's offsets select its events. That checks every message once and whole.
A fault that loses messages sets a limit that no position may pass, and the source must then halt; any other halt needs an invalid message.

A truncation is drawn either above everything that a client has fetched, or below a saved position. Between the two, both a halt and a continuation are right, which one
reference graph cannot express.

Which of two competing restores wins is known only at the end. So each reply is checked against a history for each backup, and the winner's verdict counts.
The producers, readers and the source then continue on the restored cluster.

Not simulated: librdkafka and the confirmation of leaders, the converter pool, `"latest"` and explicit start offsets, `allow_compaction`, sharded backups, `backup recover`,
restores below cluster version 4, and faults of the backup's own disk.

## Coverage

Seeds 0 to 999 at commit 7852d529. CI fails if a seed range reaches none of the main ones.

| Path | Count |
| --- | --- |
| Consumed offsets; offset gaps; quarantined messages; `skip` commands | 58,401; 6,955; 2,179; 1,015 |
| Redefinitions; deletions; observed takeovers | 387; 145; 75 |
| Replies that lacked a message older than 1 s | 22,529 |
| Leader changes; added partitions; truncations of unread messages | 366; 154; 267 |
| Halts after retention; compaction; truncation; a re-created topic | 26; 17; 21; 17 |
| Backups; killed ones | 306; 83 |
| Restores; killed runs; aborts; repetitions | 201; 280; 21; 87 |
| Competing; duplicate; sharded restores | 50; 46; 35 |
| Queries that a restore refused; restored sources that resumed | 21,824; 28 |

## Cost

At first, 200 seeds took 129 s of CPU instead of 95 s. About 14% of the profile was `malloc` and `free`, so `simulate` now links jemalloc.
Then 1,000 seeds took 0.50 s each, against 0.48 s before. These times are from a loaded machine. A seed executes 115,000 tasks instead of 97,000.

## Bugs

[LOSS-85](../bugs/LOSS-85-version-of-a-restarted-gateway.md), [WRONG-81](../bugs/WRONG-81-schema-of-a-replaced-restore.md) and
[PROMISE-130](../bugs/PROMISE-130-stale-after-a-truncation.md). With the fixes, seeds 2,000 to 3,299 pass with `--source-and-restore` at commit 2ede406b: 6.5 times the restores of one CI run.

One failing seed passed when it was replayed. I first blamed a real clock in `choose_first_epoch`, which was there, but was not the cause.
The number of tasks that load a checkpoint follows the CPU affinity, so every seed had depended on its machine. The seed now sets that count.

## Planted defects

Five are new: a lost message, a repeated one, a passed gap, a watermark that ignores the lag, and a query before a restore's completion.
Each search now has only the faults that expose its defect.

The search for `kAcknowledgeUnrecordedClose` [depended on luck](combined-simulation.md#a-planted-defect-that-was-found-by-luck). Its fault kept a partition down after the power cut,
but the log showed that no leader was elected until those replicas returned, and they then reported the closed epoch.

| Change | Detection |
| --- | --- |
| Only that fault, slow disks only on the sequencers, and a read directly after the restart | 1 of 20 seeds |
| With the partition down for 3 s longer | After 109 s |
| Instead, restart all servers, and pause the partition at the election | 11 of 16 seeds |
