# LOSS-90: `import` skipped Snowflake's `__NULL__/` directory

**Found by** a model tester who tried faults from public reports. Two of three rows were loaded, and the exit status was 0.

**Cause.** Every entry with a leading `_` was taken for a marker.

**Fix.** A closed list of markers is skipped, and so are hidden and empty entries. `__NULL__/` is read, and any other such name is refused.
A partition's name now matches a file's column without regard to case, because Snowflake writes columns in capitals.

**Options.** `__NULL__/` could have set the partition's columns to null. With several of them, it does not say which one is null, so it adds none. Snowflake itself was not run.

**Cost.** A directory with another file such as `_notes.txt` is refused.

**Test.** `PartFilesTest.OnlyKnownMarkersAreSkipped`.
