# WRONG-19: the console and its exports stated wrong facts

**Found by** a model tester of the console, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "no changes" after Refresh although the query had new matches, and an export that paired the query with the new epoch | Refresh reads only the shown elements | The banner and `query_epoch` name the epoch of the matches |
| A rerun's rows never reached the graph after one failed request | They were discarded | They stay pending, and the next move merges them |
| `baseline_props` from after `baseline_epoch` | An element's baseline was its first read | It is read at the baseline epoch; if that has expired, the element names its own |
| Old elements were marked new by a rerun | "New" meant not drawn from the last run | It means neither shown nor among the last run's rows |
| An export of 300 of 400 nodes looked complete | No marker | `incomplete` |
| CSV readers dropped rows of one null | They were blank lines | They are `""` |
| Edges crossed other nodes, and captions hid arrowheads | Edges were straight | An edge takes the straightest curve that touches the fewest nodes; captions are lower |
| Identical captions, and U+FFFD in one | Truncation at a fixed index | Colliding captions show where they differ, and truncation keeps surrogate pairs |

**Limit.** In a dense picture, all 25 candidate curves of an edge may touch a node.

**Tests.** `tests/console/test_graph_facts.py`.

**Cost.** Up to two more requests for an expansion after a move. In an export of one column, null and the empty string look the same.
