# Where the time goes at full size, after the speed changes

## Question

[The run of 0.3.0](time-table-0.3.0.md) at 12 billion edges missed the targets for the p99, the failures and the staleness, mostly because of starved machines.
Since then, slow gateways withdraw, reads go to the fastest replica, hops are forwarded in larger clusters, and workers poll while their wake-ups are late. Each was measured on one machine or in a simulation.

What does each gain among 180 independently slow hosts, where does the time go now, and what breaks first? One machine cannot answer that: it has neither such hosts nor their network, and holds a twentieth of the graph.
Hosts differ too much between runs to compare two runs, so one cluster alternates the old and the new behavior. The graph takes 9 GB per replica, so the smallest cluster again has one machine for each of the 180 replicas, besides sequencers and drivers.
