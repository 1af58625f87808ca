# Where the time goes at full size

## Question

Where does the time of the main job go at 12 billion edges with three replicas, and what breaks first beyond its peak load? The code of 0.3.0 has
[run at that size](cluster-runs-0.3.0.md) only with one replica, and missed every target. One machine holds 600 million edges, and has neither a network nor 180 independently slow hosts.
The graph takes 9 GB per replica, so the smallest cluster has one machine with 16 GiB for each of the 180 replicas, besides sequencers and drivers.
