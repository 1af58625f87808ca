# Self-repair

## Problem

A dead host's replicas were rebuilt only on spares, and the default layout has none. Its partitions then stayed one failure from a stall, and with [sites](sites.md) their reads
crossed to another site, until an operator came. But rebuilding on loaded servers can itself cause an outage.

## Rules

| Risk | Rule |
| --- | --- |
| The copy takes the memory that the target's own replicas need | The target must keep 1.5 times its reserves. Only a spare may use half of them, as before. |
| A network partition or a lost zone starts many copies, and all are undone minutes later | While a site, a domain of several hosts, or a quarter of the hosts (at least two) is silent, loaded servers take replicas only for partitions that have lost their majority. The others wait for 30 delays. |
| A new or resumed leader has old reports of every server | It declares none lost during its first 3 s. |
| The last good copy is dropped | Unchanged: a move needs a serving replica, and swaps only once the learner has caught up. A move back needs all replicas serving. |
| The host returns during the copy | The move is cancelled once its replica has caught up. |
| The host returns later, and stays empty beside overloaded peers | The catalog marks it with `awaits_replicas`. After it has reported for one delay without a gap, replicas move back from the fullest servers. |

**Options.** Never rebuilding during a wide outage was simpler, but two of eight hosts that die together would then need an operator. An automatic `rebalance` on a return would need no mark,
but would also fill the spares and move replicas that no outage had touched.

**A trap.** A spare was any server below the fullest one's count. After the first rebuild on a loaded server, all others would be spares, and could enter their reserves. While a server has the mark,
the limit is the mean count instead.

## Limits

The mark needs cluster version 4; before that, only spares take replicas. Sequencers are not replaced. Servers that share a host are recognized only [by their addresses](../bugs/R43-shared-free-space.md).
Among servers with unequal counts, the emptier ones are spares, so their new replicas do not move back without `nodes rebalance`.
