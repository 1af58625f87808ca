# PROMISE-84: an empty node did not join sequencers of 0.2.0 if its file listed sequencers that were not added yet

**Found by** a model tester of upgrades. The fix of [LOSS-40](LOSS-40-survivor-of-old-release.md) caused it, and no release had it.

**How it showed.** A replacement host's storage node stayed `recovering` until its sequencer was added, so `nodes remove` hung without a cause.

**Cause.** The node waited for a majority of the configured sequencers, of which the new ones can show no log.

**Fix.** A sequencer without data that cannot begin a log says so in its claim, and is left out of the majority. It would vote for the holder of the log anyway.
One that is formatted or silent still counts, since it may belong to a cluster that is being created again. The node's log then gives the counts and the remedy: start those sequencers.

**Test.** `OnlyUnformattedSequencersAreLeftOutOfTheMajority` in `src/transport/log_binding_test.cc`, which fails if those sequencers count. Both cases of the tester's script, which needs the 0.2.0 binary, pass.

**Cost.** One more byte in the claim, which only cluster version 3 has.
