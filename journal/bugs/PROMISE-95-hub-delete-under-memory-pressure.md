# PROMISE-95: deletes of split hubs were refused while memory was short

**Found by** a model's check of a lead on the fix of CRASH-53.

**How it showed.** With 1,000 properties, 12 recently split hubs and one replica with 26 MiB available, each delete of a hub got `THROTTLED`.
Deletes are promised to continue while memory is short. 0.2.0 accepted them, but did not throttle upserts under the same lowered `RLIMIT_DATA` either.

**Cause.** The delete retains a catalog, and so had each split. Inside a node's reserve, the catalogs could take only a sixteenth of its available memory.
That limit protects upserts, which were throttled already.

**Fix.** While upserts are throttled, the limit is that of a schema change: a quarter of the available memory.

**What remains.** Above that limit, such as with 20,000 properties, the delete waits for up to `retention_ms`, since more catalogs could exhaust the node's memory.
The lower limit still applies to a node just above its reserve. A complete fix needs catalogs that share their schema, and was not attempted.

**Cost.** The catalogs may take more of the reserve, and keep upserts throttled for up to `retention_ms` longer.

**Tests.** `test_split_hub_is_deleted_while_upserts_are_throttled` fails without the fix. `tests/known_bugs/test_storage.py` shows the rest.
