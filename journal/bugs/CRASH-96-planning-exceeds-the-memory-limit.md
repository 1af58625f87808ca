# CRASH-96: planning a query exceeds `max_memory_bytes`

**Found by** a model tester of aggregates.

**Symptom.** A text of 104 kB with 32 conditional aggregates took 1.4 GB on the gateway and 1.1 GB on a storage node under a limit of 256 MiB. With the defaults and 60
edge types, one of 232 kB took 6.9 GB.

**Cause.** `replace_lists` copies every list for every pass, each with a field for the ranges of all passes. `compile_plan` charged no memory, so a long list literal exceeded a low limit too.

**Fix.** `CompilationMemoryScope` reads jemalloc's counters of the compiling thread. The lexer, the parser, the binder and the planner check it as their output grows, against
`max_memory_bytes` and the process's spare memory. Tables whose size is a product are counted before they are allocated. From cluster version 5, the rewrite into passes is skipped above 2^20
fields, so the query runs row by row. Before that version the plan must equal that of 0.3.0, so such a query may get `LIMIT_EXCEEDED`.

A compilation can now fail for lack of memory, so a schema change that cannot compile a query set gets `THROTTLED`. It would otherwise have taken the set for invalid, and skipped its check.

**Rejected.** An estimate from the text's length: a string literal takes one byte per byte, and a list hundreds.

**Cost.** A text whose compilation takes more than a lowered `max_memory_bytes` is refused. A vector that doubles between two checks can exceed the limit briefly.

**Test.** `test_compilation_stays_within_max_memory_bytes` in `tests/cluster/memory/test_plan_memory.py`.
