# PROMISE-62: two sequencers below their memory reserve depended on the third

**Found by** a model tester of the fix of CRASH-52, which caused it. No release had it.

**How it showed.** With two members at 0.8 of their reserve, a crash of the third stopped acknowledgements for 5 s. Its slow link slowed all closing.

**Cause.** A member sent no epochs while any other had reported ample memory, so one member served all storage nodes.

**Fix.** It does so only while a majority has ample memory, of which a minority's fault leaves one.

**Test.** `EpochsCloseWithoutTheOnlySequencerThatHasMemory` in `src/storage/resource_limits_test.cc` fails without the fix.
`ReplicasLeaveASequencerThatAloneIsShortOfMemory` had limited two members at once, and now limits one at a time.

**Cost.** Two members that are short of memory keep sending epochs, as in 0.2.0. The throttle protects them, since they are a majority.
