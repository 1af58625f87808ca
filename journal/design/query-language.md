# The query language's front end and values

Times are the best of three runs on one core of a shared 32-core AMD EPYC machine, release build.

## Values in 16 bytes

Rows travel between servers and most of their cells are node keys, so a cell must be cheap to copy
and must not allocate. A `NodeKey` has 14 significant bytes, which leaves room for a tag.

| Option | Size | Why or why not |
| --- | --- | --- |
| `std::variant` with `std::string` and `shared_ptr` | 40 bytes | Atomic counts, and a row is 2.5 times as large. Not built. |
| Tagged 16 bytes, shared immutable heap objects, plain counts | 16 bytes | Chosen. Each role is one event loop, so values never cross threads. |

A node is either a reference (the key) or loaded (key, id, properties), and both compare and hash
alike. So every function stays pure: it is marked `needs_node_data` and the executor loads the node.

Sharing makes `reduce(x = [], i IN range(1, 60) | [x, x])` a value of 60 objects and 2^60 elements,
which no encoder or hash would finish, and `[x]` repeated would overflow the destructor's stack. Each
heap object therefore stores its unshared size and its depth, and the constructors enforce limits on
both. No recursive function needs a guard of its own, and memory accounting is O(1).

## Sums that do not depend on the partitions

Partial aggregates are merged in the order in which replies arrive, yet a result must be a function
of the epoch. Adding 100,000 amounts with two decimals in 100 random orders:

| Method | Distinct results | Time per value |
| --- | --- | --- |
| `double` | 86 | 0.6 to 0.8 ns |
| Non-overlapping expansion, rounded once (chosen) | 1 | 21 to 28 ns |

Only floats pay this; integers go into 128 bits, so that overflow also depends on the total alone.
What remains order-dependent: a float sum whose intermediate value passes 1.8e308.
Deviations and percentiles keep their values instead of merging
moments, for the same reason.

## A parser without backtracking

`(a)-(b)` is a subtraction and `(a)--(b)` a pattern; `[x IN l, 2]` is a list and `[x IN l | 2]` a
comprehension. Trying one reading and backing up takes exponential time on nested input. The lexer
instead records each bracket's partner, and the parser decides by skipping over brackets. Lowering
`a < b < c` to `a < b AND b < c` would likewise double the tree at each level, so it is done only
where `b` is a constant, a variable or a property; otherwise the chain is one function call.

Parsing and binding the shared-device query takes 15 to 26 µs, once per plan cache entry, so it was
not tuned. Inputs near the 256 KiB limit:

| Input | Time |
| --- | --- |
| 200,000 `[` (refused) | 13 to 25 ms |
| 30,000 operands of `OR` | 13 to 24 ms |
| A list of 130,000 literals | 114 to 171 ms |
| 15,000 aliases, then 990 `WITH *` | 4,544 ms at first; now refused in 51 ms |
| 10,000 aliases, then `RETURN *` with 10,000 more | 198 ms at first; now 54 ms |

The last two were quadratic. The limit on variables did not stop them, because an alias reuses its
variable's id, and each clause copies the scope. A budget on the sum of scope sizes fixed the first,
and a set in place of a linear search the second. A query near the limit still holds its event loop
for over 100 ms, which is why long lists belong in parameters.

## Which type errors are reported before execution

The first binder used every type that it knew, those declared in the schema included, so
`NOT a.country` was `INVALID_QUERY`. Neo4j cannot know that type: the expression is null where the
property is null, and an error elsewhere. Types that follow from the schema now only guide the
planner and the interface's own rule for ids and timestamps.

That rule has three cases: a literal is checked by the binder, a parameter once per request, and a
value of unknown type (`UNWIND $ids AS id`) by a checking call that the binder wraps around it. Read
literally, it would refuse `17.0` for an `int` id, but JavaScript drivers send every number that way.
Such a float is accepted while it is exact (below 2^53); a larger one may already have lost digits
and would silently match nothing, so it is an error.

An undeclared property is judged by the labels as written, not as inferred from endpoints.
Otherwise `MATCH ()-[:USED]->(d) RETURN d.country` would start or stop being an error with the
strength of the inference.

## The TCK

A schema only grows, and one cluster per scenario would mean about 2,500 clusters. Grouping the
scenarios whose property types do not conflict needs two. A merged schema hides mistakes of label
inference, though, so the suite also runs in one process, with the narrowest schema per scenario.

The first run gave no wrong answer. Its 8 failures were the harness's: it missed the label in
`(me: Person)` when it declared the query's names. The same mistake made 7 scenarios that expect an
error pass for the wrong reason, which showed only in a listing of their messages.

108 further model-written cases, for the parts of the language that the available files leave out,
found one bug: `coalesce(1, 1 / 0)` evaluated its second argument. About 700,000 mutated queries, and
as many calls of functions and operators on extreme values, found nothing under AddressSanitizer and
UndefinedBehaviorSanitizer; only 2% of the mutants were valid queries.
