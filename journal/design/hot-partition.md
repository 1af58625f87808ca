# A partition whose hub is read and written at high rates

## Problem

[At three sites](cluster-runs-0.3.0.md#the-limit-is-one-partition), the partition of the largest merchant applied 19,000 records/s, and throttled all ingestion.
A read that was older than the hub's tiles reverted every later change, under the list's mutex and the partition's latch.
