# PROMISE-11: refusals of ordinary files did not name the cause

**Found by** a model tester of the file readers.

| File | Cause | Now |
| --- | --- | --- |
| Spark's `"15\", black"` | The detection of escapes ignored the number of cells | It loads |
| Spark's `partitionBy` directory | It got the message for pipes | The error names the inner directory |
| Neo4j's `+01:00[Europe/Paris]` | No zone suffix was read | It loads |
| Neo4j's `{id-type:string}`, `{timezone:...}` | Braces were not parsed | They load, in that zone; another option is named in the error |
| UTF-16 without a byte order mark | The header only lacked its columns | The error names `--encoding` |

**Tests.** `ImportFilesTest.OrdinaryExportsLoadOrNameTheCause` and `ZonesOfValuesHeadersAndFormatsPrecedeTheOption`.

**Cost.** None.
