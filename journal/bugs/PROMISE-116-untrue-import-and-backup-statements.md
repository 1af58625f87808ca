# PROMISE-116: three untrue statements about `import` and `backup verify`

**Found by** a model tester of the operator's tools. Each described more than the code did.

| Statement | Behavior | Fix |
| --- | --- | --- |
| An interrupted import of 0.1.0 starts over | A numbered one was refused, with advice that stored its rows twice | The error distinguishes repeated from new rows, and the changelog says to pass the old number |
| Run the unchanged command once first | `--force` was still needed if 0.2.0 had corrected those files | The changelog gives one command per file |
| `backup verify` checks every checksum | It does not read the manifest's last 16 bytes, or bytes appended to a file | docs/backup.md says so; a restore does not use those bytes |

**Cost.** None. No attempt failed.

**Test.** `test_file_of_0_1_0_is_not_added_again` in `tests/cluster/test_import_replacements.py` covers the advice. The other two are corrections of text.
