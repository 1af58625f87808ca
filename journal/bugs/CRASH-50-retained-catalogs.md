# CRASH-50: schema changes ended all storage nodes

**Found by** a model tester of the memory limits.

**How it showed.** Under an `RLIMIT_DATA` of 400 MiB, 226 changes of a schema with 8,000 properties ended all servers, and again at each restart. Before that, a
valid schema got `INVALID_SCHEMA`.

**Cause.** Each retained epoch with a change keeps a whole catalog, and nothing was charged for it. A failed allocation of the JSON parser counted as
malformed input.

**Fix.**

- The leader refuses a change with `THROTTLED` if the retained catalogs would exceed a quarter of the available memory of any sequencer or storage node.
  Splits and index promotions wait for the same condition. One change per retention period always passes.
- A storage node charges a catalog of 256 KiB or more like the records of its epoch.
- A failed allocation while a schema or an event is parsed gives `THROTTLED`.

**Test.** `tests/cluster/memory/test_schema_memory.py` failed before the fix.

**Cost and limit.** Rapid changes of a large schema wait for `retention_ms`. The leader does not know the memory of a gateway without another role. The replay
of a WAL does not charge its catalogs, so a node whose WAL already has too many needs a higher limit once.
