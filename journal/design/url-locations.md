# A URL was taken for a local path

**Problem.** `backup --to s3://warehouse/monday` exited with 0, and so did `backup verify`. Both used a local directory named
`s3:`, so the backup would have been lost with the machine or container that ran the command.

**Rule.** A location whose first slash follows a colon is refused as an invalid argument. `./s3:/warehouse/monday` still reads
a backup that was written by mistake.

| Option | Result |
| --- | --- |
| A list of known schemes | The next scheme is a local directory again. |
| Any text with `://` | Misses `dbfs:/mnt`, and `s3:/bucket`, which path libraries make of a URL. |
| A check in each command | A new option would lack it. |
| **One check for every option of the type `FILE` or `DIR`** | Chosen. Only `import`, whose arguments are `NAME=FILE`, calls it itself. |

The error names only the scheme, since the rest of a URL may hold a password.

**Test.** `tests/cluster/cli/test_cli_locations.py`.
