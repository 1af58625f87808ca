# PROMISE-39: an empty mount point counted as data

**Found by** a model tester of the operator's tools. A new node with a volume at `storage/checkpoints` stopped as a survivor of another cluster, an
unreleased regression of the fix of LOSS-4. `backup` and `init` refused a new volume because of its `lost+found`.

**Cause.** Every name below `storage` except two counted as data, and only that check knew `lost+found`.

**Fix.** The check looks inside `checkpoints` too, and the listing of a directory omits `lost+found` for all callers.

**Test.** `test_new_file_system_counts_as_empty` and `test_backup_accepts_a_new_file_system`. **Cost.** None.
