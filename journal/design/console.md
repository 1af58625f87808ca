# Web console

**Problem.** The console must work without outside requests, in a C++ build that needs neither npm nor
the network, and it shows values that come from an untrusted event stream.

| Question | Options | Choice |
| --- | --- | --- |
| Framework | A bundled framework; Debian's d3 copied at build time; plain ES modules | Plain modules. The page has four views, and a dependency would have served only the layout. CMake puts the files into raw string literals. |
| 64-bit integers | An own JSON parser; `BigInt` for large values; `JSON.rawJSON` | `JSON.rawJSON` for every number. It round-trips ids without a parser, and keeps the parameter `1.0` a float, which `BigInt` conversion would not. The cost is a recent browser. |
| Values as text | Escaping; text nodes | Text nodes, enforced by Trusted Types with no policy, so a later `innerHTML` throws. |
| Hubs | `ORDER BY` with `SKIP`; a growing `LIMIT` | A growing `LIMIT`. Sorting reads every edge of the hub, while a plain `LIMIT` stops early. Its rows may differ between calls, so the client removes duplicates. |

**What the screenshots changed.** The tests passed on the first version, but its screenshots had two
faults. A force simulation alone left the 19-node example in a local minimum, with two device clusters
on top of each other; stress minimization over hop counts before it leaves one edge crossing. And the
property panel floated over the graph and hid nodes, so it is outside the graph.

## Investigations

**Problem.** An investigation takes longer than the 60 s for which an epoch is readable. Expansion then
failed, and running the query again discarded the graph. Nothing could be exported, and a reversed
arrow returned `false` without a warning.

| Question | Options | Choice |
| --- | --- | --- |
| Expired epoch | Pin it on the servers; expand at a newer epoch; read all elements again | Read all again by key, in one `/v1/queries` request. A pin lets an idle tab block garbage collection, and mixed epochs can show a ring that never existed. 300 nodes and 300 edges at a hub of 50,000 moved in 0.5 s, drawing and WebDriver included, on a loaded host. |
| New edges at a move | Repeat every expansion; only the complete ones | Only the complete ones. At a hub, `LIMIT` may return other old edges, which would be marked as new. Hubs show the difference in their count. |
| Impossible patterns | A Cypher parser in JavaScript; a field in the reply; `EXPLAIN` | `EXPLAIN`, whose `Expand` line then lists no endpoints. It follows labels through `WITH` and subqueries, and costs other clients nothing. The browser tests fail if that text changes. Of 600 random patterns of one or two hops, 469 had the warning and none of those had a row; 3 others were empty, by relationship uniqueness. |
| Query and epoch in CSV | Extra columns; leading records | Leading records, which an empty result has too. Programs can use the JSON. |
| Layout of an expansion | Simulate all nodes; simulate the new ones; nearest free position | Nearest free position. The first moves what the user has memorized. The second was tried: its screenshots had a hub's 25 cards between the accounts under investigation. |
