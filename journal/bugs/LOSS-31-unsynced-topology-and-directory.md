# LOSS-31: a full disk could cost a checkpoint, and a power loss a new directory

**Found by** a model's review of the code. Neither case was seen on a running cluster.

**Cause.** After `ENOSPC`, a checkpoint could be written before the `topology` file that names its partition, and
the next start deleted it. A process that ended between `mkdir` and the sync of the parent left an entry that no
later start synced.

**Fix.** Start-up deletes no checkpoint ([LOSS-9](LOSS-9-corrupt-topology.md)), and a move waits for the file
([LOSS-8](LOSS-8-move-back.md)). `create_directories` also syncs the parent of an existing directory.

**Test.** `PlacementTest.OnlyCheckpointSurvivesACorruptMissingOrOldFile` includes the old file.
`PosixFileSystemTest.SyncsTheParentOfAnExistingDirectory` fails without the fix; it sees the parent being opened,
and cuts no power.

**Cost.** One more sync for each directory at start-up.
