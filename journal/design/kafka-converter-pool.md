# Mapping a source's messages on several threads

## Problem

`scripts/bench --kafka` sends business messages through a mapping. Offered 250,000 a second, the reader thread was the busiest
of the cluster, and most of its profile was the evaluation of the mapping.

## Options

| Option | Verdict |
| --- | --- |
| Share a topic's partitions among gateways | Needs a lease and a halt for each share, and does nothing for one partition. |
| Start threads for each chunk | A compiled mapping belongs to one thread, so each would compile it again. |
| **A pool of up to three threads, each with its own converter** | Chosen. A message's events depend on no other message, so the order and the halts stay on the reader. |

## Result

One run each, of a build with `-O1`, with three brokers, the driver and the cluster on four CPUs of a host with a load average of about 60.
The pool had two threads there. Only the division of the work means anything: the CPUs limited both rates.

| Version | Messages a second | Reader thread | Pool threads |
| --- | --- | --- | --- |
| One thread | 106,495 | 75% of a core | |
| Pool | 111,402 | 31% | 26% and 24% |

A result is kept only if it is at most 256 bytes larger than its message, so that a mapping cannot multiply a chunk's memory. The reader converts the others again.
