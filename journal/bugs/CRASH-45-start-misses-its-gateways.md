# CRASH-45: `cluster start` failed on a busy host with "no gateway is running"

**Found by** CI, in dozens of tests under AddressSanitizer, before the release. The fix of WRONG-18 caused it.

**Cause.** The launcher now identifies its gateways by their arguments. `posix_spawn` returns before the kernel has published those in `/proc`.

**Fix.** `spawn_detached` waits until the arguments are visible or the process has ended.

**Failed attempts.** Starting clusters on one busy CPU, and 48 starts of the sanitizer build, did not show it.

**Test.** `ChildProcessTest.SpawnedProcessIsRecognizedAtOnce`, which checks the race itself. 23 of its 30 starts failed without the fix, and none of 300 with it.
