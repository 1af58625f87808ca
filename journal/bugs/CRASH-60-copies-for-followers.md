# CRASH-60: large requests ended the leader of five sequencers

**Found by** a model tester of the memory limits.

**How it showed.** Each of five sequencers had 512 MiB. Requests of 55 MB ended the leader with `std::bad_alloc`, and none got 429.

**Cause.** The leader charged four copies of a batch whatever the group's size, but it encodes the entry once for each follower.

**Fix.** It charges four copies and one for each follower.

**Failed attempt.** With two copies and one for each follower, a single producer still ended the leader.

**Test.** `LeaderChargesACopyForEachFollower` in `src/sequencer/admission/low_memory_test.cc`. It fails with four copies.

**Cost.** A request must fit eight times into the memory of a leader of five, and six times with three. A larger one gets 429 until it is split.
Waiting requests use that memory too: under 512 MiB, one producer of 45 MB was served, and three at once all got 429 for the 20 s of the run.
