# CRASH-69: catalogs in history files were outside the memory bounds

**Found by** a model tester of the second fix of PROMISE-9, of which it is a regression.

**Symptom.** After 400 changes of a schema with 8,000 properties had left the log, sequencers that restarted with 170 MiB ended with `std::bad_alloc` at every start.

**Cause.** The bounds on writing and loading `history-EPOCH` counted positions and metadata, but no catalogs. A file was also decoded whole before its size was checked.

**Fix.** Both bounds include `estimate_catalog_bytes`. A start ignores a file above a sixteenth of the available memory without reading it.

**Test.** `CatalogsCountTowardTheMemoryBoundsOfHistoryFiles`, whose checks of both bounds fail without the fix.

**Cost.** More trims write no file, and more files are ignored. Each such case leaves the symptom of PROMISE-9.

**What remains.** `Leader::check_catalog_memory` counts only the catalogs in the log, as it did before the files existed. Those of trimmed epochs accumulate until upserts are throttled.
Counting from `get_first_retained_epoch` would also defer moves for longer, and was not attempted.
With 90 MiB, sequencers of this scenario can also end at their start after the files were removed (1 of 2 runs). That cause was not examined.
