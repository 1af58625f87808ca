# The figures of 0.3.1 beside those of 0.3.0

One comparison on a virtual machine with 32 cores that ran nothing else. It alternated the builds three times, 0.3.0 first, with one driver. No checked answer was wrong.
The new build was `1903723b` with the first version of the fix of CRASH-590. Only that fix's threshold and a patch of the Kafka client changed afterwards.

Each run had six servers with TLS, 60 partitions × 3 replicas, scale 0.1 and 250,000 events/s. The first two profiles had 200,000 flagged accounts. Lists are in the order of the runs.

| | 0.3.0 | 0.3.1 |
| --- | --- | --- |
| ***Production profile, 40,000 queries/s for 20 s*** | | |
| Cores that the hypervisor withheld | 1.49, 0.13, 0.09 | 0.21, 0.81, 0.30 |
| p50, ms | 2.4, 1.1, 1.1 | 1.2, 1.1, 1.3 |
| p99, ms | 22.5, 4.2, 4.6 | 5.9, 6.9, 6.6 |
| Staleness p99, ms | 246, 33, 64 | 49, 44, 43 |
| Server cores | 19.3, 17.9, 17.7 | 18.9, 19.7, 18.2 |
| ***6,000 checkouts/s for 20 s*** | | |
| Withheld cores | 0.25, 0.06, 0.02 | 0.07, 0.61, 16.4 |
| p50, ms | 6.0, 4.6, 4.5 | 5.1, 6.7, timeout |
| p99, ms | 33, 19.5, 18.2 | 24, 63, 422 |
| Failed, of 120,000 | 6, 0, 0 | 0, 232, 102,460 |
| Server cores | 20.0, 19.4, 18.2 | 20.2, 21.0, 12.6 |
| ***Standard profile, 40,000 queries/s for 25 s, with a server killed for 10 s*** | | |
| Withheld cores | 0.03, 0.02, 0.03 | 0.02, 0.03, 9.6 |
| p99, ms | 3.6, 3.4, 3.3 | 3.9, 3.8, 150 |
| The worst second's p99, ms | 5.5, 4.7, 4.3 | 4.5, 4.7, timeout |
| The worst second's staleness p99, ms | 57, 57, 93 | 92, 104, 352 |
| Failed; of those, at other gateways | 23, 24, 23; 0 | 31, 36, 5,944; 5,718 in the last |

**These runs do not show that 0.3.1 is as fast on a quiet host.** Its runs mostly met more withheld cores. Where both had about the same, its p99 was higher: 3.8 and 3.9 ms against 3.3 to 3.6, and for checkouts 24 against 19.5, in one run each.

An earlier build with the fix of [PROMISE-380](../bugs/PROMISE-380-polling-under-the-own-load.md), `a5c72eb0`, ran unchecked on another idle machine for 30 s, alternately with 0.3.0.
Its checkouts had a p99 of 16.3, 16.9 and 14.7 ms on 17.4, 17.1 and 15.8 cores, against 17.7, 17.7 and 20.7 ms on 16.6, 15.8 and 17.8.
