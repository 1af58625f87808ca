# R21: a majority of a partition's replicas waits for memory

**Found by** a model's review of the project's records.

**Symptom.** Ingestion stops until the nodes get more memory. By the manual, a restart with the same limits then also failed all queries.

**That did not reproduce** in ten runs with one storage node whose next epoch waited under `RLIMIT_DATA`. Seven of them covered long strings, small indexed nodes and edges, 1 to 8 partitions, and settings with and without early checkpoints.
After each restart with the same limit, the replay reached the closed epoch, and queries were answered.

**What does fail.** After a restart with 65% of the memory that the node had used, its replay waited at epoch 53, and queries at the closed epoch 59 got `UNAVAILABLE`. With 85% they were answered.

**Open, without a test.** Both remaining symptoms need data that exceeds the memory, so no test can assert another outcome. An answer at the replay's epoch would be older than earlier answers.
