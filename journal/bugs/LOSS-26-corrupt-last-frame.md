# LOSS-26: a flipped bit in a sole sequencer's last frame dropped an accepted event

**Found by** the project's records, and confirmed by a model tester. An event with 202 was gone after the restart,
and nothing reported it.

**Cause.** An invalid last frame cannot be told from a torn write, and a group of one has no other copy.

**Fix.** Before an entry counts as durable, a sole voter also syncs the number of frames to the file `end`. A log
with fewer frames is corrupt, so the sequencer stops and leaves its files.

**Rejected.** The first fix appended an empty frame after each write. A tester then zeroed the last block, which
held both (LOSS-39).

**Test.** `NoFlippedBitDropsAnAcceptedEventSilently` in `src/sequencer/log/last_frame_test.cc` fails without the
fix.

**Cost.** A group of one syncs twice for each commit; the latency was not measured. 0.2.0 ignores the file.
