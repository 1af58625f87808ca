# CRASH-88: the bulk load or restore of a hub aborted every replica

**Found by** a model tester of durability. 1.2 million payments with 16 flags, which take 66 MB in a node, aborted nodes of 512 MiB, and again at each restart.

**Cause.** A bucket was charged 8 times its packed size. Its decoded rows take 48 bytes and 16 per value, in one allocation, and a flag is packed into a bit.

**Fix.** The build reserves counted sizes before it allocates: the pieces, the headers, the tables of groups, each pass, each MiB of the graph, and a list's indexes.
A bucket that exceeds a sixth of the spare memory is built in passes over consecutive lists. A list that exceeds it alone is divided into 64 parts by the hash of the edge.
Each part is encoded into blocks, and those are merged and freed row by row.

| Option | Verdict |
| --- | --- |
| Only the exact charge | No crash, but a backup could not be restored into nodes of its own size. |
| Ranges of edge keys | The key of an edge with a wide id includes its time, which is known only after all its upserts are combined. |
| Packed values until the block is encoded | The rows alone are still four times the list's size. |

**Tests.** `BuildsAHubInPassesThatFitTheMemory`, `PassesGiveTheSameGraphForRandomUpserts`, `test_hub_is_loaded_and_restored_although_its_decoded_rows_exceed_the_memory`.

**Cost.** Each pass decodes the whole bucket, up to about 128 times for a node with almost no spare memory. A bucket that fits is built as before. No format changes.

**Left.** The upserts of one node are not divided. Millions of them for one id fail with `LIMIT_EXCEEDED` if they do not fit.
