# Three sites after the hot partition's fix

## Question

Does this code hold 100,000 checkouts/s at a p99 of 20 ms through the loss of a site, and if not, what limits it?
In the [earlier runs](cluster-runs-0.3.0.md#the-limit-is-one-partition), the partition of the largest merchant saturated at 12,100 checkouts/s while most machines were idle.
Commit `5b653247` fixed that on one machine, whose 32 cores saturate before one partition does. Only the target's 24 servers can show the next limit, so they are the smallest cluster that answers the question.
