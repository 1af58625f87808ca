# CRASH-108: waiting queries with `include_positions` ended a gateway

**Found by** a model tester of the core.

**Symptom.** With 20,000 streams and a limit of 512 MiB, 500 such queries during a pause of storage ended the gateway with `std::bad_alloc`.

**Cause.** Each request copied every stream's name when it chose its epoch, uncharged and outside `run_isolated`, and held the copy while storage answered.

**Fix.** A worker's consecutive requests at one epoch share a list (`PositionLists`). The timeline counts its streams' names, so each list, and each reply's copy of a shared one,
needs spare memory for its size before it is allocated. Otherwise the request gets `THROTTLED`. A list within the request's [grant](CRASH-111-grants-of-waiting-queries.md) needs none.

Listing the positions only for the reply would hold nothing, but by then the epoch may be below the horizon, where the histories are trimmed.

**Cost.** A list of over 256 KiB is refused while queries have no spare memory.

**Test.** `tests/cluster/memory/test_waiting_query_memory.py::test_requests_with_positions`.
