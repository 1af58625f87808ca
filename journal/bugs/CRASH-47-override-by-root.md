# CRASH-47: `trust-sequencer`, run by root, left a file that the service could not read

**Found by** a model tester of the operator's tools. The documented command reported success, and each later start of the package's service failed with
`Permission denied`, while another sequencer was already down. Release 0.2.0 does the same.

**Cause.** The command replaces the state file with a new one, owned by the caller.

**Fix.** Run by root, it first becomes the owner of the directory's lock file.

**Test.** `test_override_by_root_keeps_the_owner`. **Cost.** None.
