# CRASH-51: a refused `trust-sequencer` left a lock file of root

**Found by** a model tester of the fix of CRASH-47. After the command had failed on an empty disk, the service could not open `lock`.

**Cause.** The command opened the data directory, which creates `lock` and `identity`, before it looked for the sequencer's state.

**Fix.** It refuses a directory without `sequencer/` first. If only the lock is missing, root becomes the owner of `sequencer/`.

**Test.** `test_refused_override_creates_no_files`. **Cost.** None.
