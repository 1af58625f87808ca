# An independent test of the input rules

**Problem.** Exact rules replaced the heuristics of sources, mappings, `import`, replays and typing. Their authors' tests share their assumptions, so a tester who wrote none of the code tried other inputs.

## Method

| Area | Inputs | Result |
| --- | --- | --- |
| Sources under faults | 4 runs of 70 s on mock brokers, with 131,824 valid mapped messages in 3 partitions, `"node_deletes": "final"` and a side topic. 109 faults: killed and paused consumers, killed leaders, stopped brokers, repeated `PUT`s. 162 skip requests and 251 schema requests ended the halts. | Each graph equalled the model. None of 12,002 answers lacked a message older than its `age_ms`, with or without `fresh_sources`. |
| Replays | 45 `ingest` commands on streams of 400,000 and 1,400,000 events, also across a drop and an addition of a property | Every changed event was refused |
| Schema changes, `if_exists`, empty ids, URLs | Handwritten cases | No finding |
| Console | 23 similar ids, Back, failed requests and exports, in Chromium | All captions differed |
| Cypher | 7,734 generated and 370 handwritten queries, compared with Neo4j | No wrong row; four refusals |
| Typing | 84 comparisons, most of them mistyped | Three kinds passed silently |
| CSV | 69 imports, some of two commands | Two findings |
| Mappings | 123 previews; 50,000 migrated mappings against 0.2.1 | One finding |

## Findings and fixes

| Finding | Rule |
| --- | --- |
| A sorted file has its header last. If `--timezone` was missing, its rows were invalid and thus titles: exit status 0, no row. A row with only an `int` id was a title too. | The node ids decide, not the properties. |
| `--id-from` hashed `""` and an empty cell differently, so a file saved again with quotes doubled its edges. | They are equal. |
| `coalesce(optional(value.payload), value).risk` was null for a tombstone, and removed the property. | If an expression passes `value` on whole, then for a tombstone a field of any computed null is absent. |
| A regular expression from a message took 20 ms to compile, and cost a few steps. | A pattern that is no constant costs its instructions, cached or not. A fixed charge would also have refused long lists of small patterns. |
| Below cluster version 4, a mapping could use syntax at which a gateway of 0.2.1 halts. | The parser reports that syntax, and the `PUT` fails. |
| `$id IN [a.id, $other]`, `CASE a[$key] WHEN c[$key]` and `coalesce(date(p.at), '') < '2027-01-01'` hid a type error. | Each stored element is checked; `CASE` checks as `=` does; all temporal types count among "several types". |
| `trim('x' FROM [...][0])`, `trim('x' FROM {...}.a)`, `sum(ALL (x))` and `split(s, [null])` were refused. | As in Neo4j. |
| A degree limit on `nodes(p)[1..-1]` or `tail(nodes(p))` pruned nothing, and timed out. | The loop tests each node other than its source before it expands it. The whole path is still tested at the end, so the direction does not matter. |

## Left as they are

- A concatenated header with unknown names, and totals under an unknown label, have the bytes of data rows, and are stored as written.
- A single text above a header of several columns is a title. Refusing it would refuse most spreadsheet reports.
- Two shards are two commands, so a shared `--id-from` key is an upsert.
- Five results of the migrated mappings remove a value that 0.2.1 kept. In the four that were traced, the null is explicit or the filter selects no element; no absent field is selected.
- Where types are known only per row, `IN` accepted a list with one element of the value's type, as in 0.2.1. That was fixed afterwards: it now checks each element as `=` does.
- `sum(ALL -x)` is refused: it also reads as a subtraction from a variable named `all`.
- `202701060930` as milliseconds is a valid time in 1976. No rule separates the two meanings in a mapping.

## Property tests

Each rule for ambiguous input has a seeded test.

| Property | Test |
| --- | --- |
| A source applies every message or halts; every order of a topic's partitions gives one graph | `tests/cluster/kafka/test_kafka_interleavings.py`, `test_kafka_halts.py` |
| A mapping follows a model of absent fields and nulls | `RandomPartialUpdatesFollowTheModel` |
| An import that exits with 0 has stored exactly its rows | `src/tools/import/import_properties_test.cc`, `test_successful_imports_store_exactly_their_rows` |
| An id of the wrong type is an error in every query | `tests/queries/mistyped_id_test.cc` |
| A replay is skipped only after a comparison | `ReplayCheckTest`, `WindowBudgetTest`, `ReplayVerifierTest` |
| A recovery proves each position, or refuses it | `LoggedPositionsTest` |
| Merge rules, suppression, `if_exists`, drops and hub merges equal a reference graph | `PartitionModelTest`, `SchemaChangeTest` |
