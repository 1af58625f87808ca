# WRONG-16: file structure became data, and ids changed between files

**Found by** model testers of the file readers and of the connectors. Each import exited with 0.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A second header with other columns became a node | It needed two names of the first header | The schema's names count too, as does the id column's own name as an id |
| A second title, `sep=` line or byte order mark became an id | They were handled only above the first header | Repeats are skipped, and another possible title above a header is an error |
| A line of dashes became a node | No rule | It is skipped below the header, and an error elsewhere |
| Spark's `\\` had two readings in one command | Escapes are detected per file | An error if another file has shown escapes |
| A lone Spark file's `\\` was read as two backslashes | Only `\"` showed escapes | An error, unless a quoted cell of the file or its directory has a doubled quote or a single backslash, which Spark does not write |
| Neo4j's id spaces were ignored | They were discarded | An error if one names another label, or if a label gets two |
| `--encoding` garbled the command's UTF-8 files | It applied to all files | It takes a scope, which a command with several files must give |

**Rejected.** Guessing each file's encoding from its bytes: the user states it, and `iconv` converts it.

**Tests.** `ImportFilesTest.TitlesAndSeparatorsAreNotData`, `BackslashPairsNeedEvidenceOrAnOption` and `FilesOfOneCommandAgreeOnTheirIds`;
`test_encoding_of_one_file_does_not_garble_another` in `tests/cluster/imports/test_cli_import.py`.

**Cost.** A command with several files in one legacy encoding needs `--encoding '*=NAME'`. An RFC 4180 file whose quoted
cells have backslashes only in pairs, and no quotes, needs `--quoting csv`.
