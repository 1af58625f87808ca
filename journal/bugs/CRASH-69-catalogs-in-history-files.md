# CRASH-69: catalogs in history files were outside the memory bounds

**Found by** a model tester of the second fix of PROMISE-9, of which it is a regression.

**Symptom.** After 400 changes of a schema with 8,000 properties had left the log, sequencers that restarted with 170 MiB ended with `std::bad_alloc` at every start.

**Cause.** The bounds on writing and loading `history-EPOCH` counted positions and metadata, but no catalogs. A file was also decoded whole before its size was checked.

**Fix.** Both bounds include `estimate_catalog_bytes`. A start ignores a file above a sixteenth of the available memory without reading it.

**Test.** `CatalogsCountTowardTheMemoryBoundsOfHistoryFiles`, whose checks of both bounds fail without the fix.

**Cost.** More trims write no file, and more files are ignored. Each such case leaves the symptom of PROMISE-9.

**The same mistake.** `Leader::check_catalog_memory` counted only the catalogs in the log, so those of trimmed epochs accumulated until upserts were throttled. It now counts all retained ones, which
can also defer moves for longer. `CatalogsThatLeftTheLogCountTowardTheThrottleOfSchemaChanges` fails without that.

With 90 MiB, sequencers of this scenario also ended at their start after the files were removed (1 of 2 runs). That cause was not examined; CRASH-70 has such limits.
