# CRASH-56: the source of a slow copy never applied an epoch again

**Found by** a model that followed a tester's lead, in the simulator.

**How it showed.** A copy of 30 s pinned an epoch of its source, whose old versions filled a limit of 12 MiB. The source's next epoch waited for memory, and still did after the copy had ended.

**Cause.** A replica advanced its horizon only after it had applied an epoch. That epoch waited for the memory that the horizon would free. The pins of backups and checkpoints use the same path.

**Fix.** While an epoch waits for memory, the periodic check advances the horizon.

**Test.** `SourceThatASlowCopyHasFilledCatchesUp` in `src/storage/resource_limits_test.cc` fails without the fix.

**Still open.** Until the copy ends, such a source waits, and acknowledgements wait with it if the majority needs it. Cancelling the copy would repeat it without end under the same load.
`test_writes_continue_during_a_slow_copy` in `tests/known_bugs` shows it.
