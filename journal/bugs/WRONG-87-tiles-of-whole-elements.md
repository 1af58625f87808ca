# WRONG-87: stored aggregates of whole edges ignored schema changes

**Found by** a model tester of aggregates: `sum(p[$property])` was 40,000 after the property had been dropped and added again.

**Cause.** The value of a whole edge depends on the property definitions, and the tile's key did not. A schema change touches no edge, so it invalidated no tile.

**Fix.** The key has the catalog's version if the fold loads a whole edge, or reads a node, edge or path of its input row. Other folds read properties by id, and an id never changes its meaning.

**Option.** The version in every key is simpler, but every replica move would then make all aggregates of all hubs cold.

**Test.** `StoredAggregatesEqualScansAcrossDropsAndAdditions` compares seven aggregates with plain scans, at the newest and at older epochs.

**Cost.** Aggregates of whole elements are built again after each change of the catalog.
