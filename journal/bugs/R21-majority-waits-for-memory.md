# R21: a majority of a partition's replicas waits for memory

**Found by** a model's review of the project's records.

**Symptom.** Ingestion stops. By the manual, a restart with the same limits then also fails all queries, until the nodes get more memory.

**Open.** No fix was tried, and there is no test. The failure of queries did not reproduce in three runs with one replica whose next epoch waited: after a restart with the same limit, they were answered.
A replay that itself does not fit was not tried. A node could serve its last applied epoch while its replay waits.
