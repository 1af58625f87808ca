# CRASH-113: a starved host keeps its clients, and can get the leadership

**Found by** the [run at full size](../design/time-table-0.3.0.md), once. **Open; no fix was tried, and no test shows it.**

- The most starved tenth of the gateways gave 8% of the answers and 68% of the failures. `/readyz` failed only briefly on them, and their hedge delay grew to the timeout.
- A leader stepped down for a member that lost 0.9 cores, although another lost 0.2. Staleness reached 2.2 s. The probable cause is that `resign_for_slow_link` chooses its successor by its log alone.
- At 313,000 queries/s, 94% of the failures were deadlines, because admission does not see the waits in the network and in reads.
