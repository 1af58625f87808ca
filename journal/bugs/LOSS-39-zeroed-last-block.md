# LOSS-39: a zeroed last block of a sole sequencer's log dropped acknowledged events

**Found by** a model tester of the core. The sequencer started without ten acknowledged events, and the intact
replicas stopped as diverged.

**Cause.** A block holds many frames, and the loss of all of them looked like a torn write.

**Fix.** The file `end` of [LOSS-26](LOSS-26-corrupt-last-frame.md) is in another block. The sequencer now refuses
to start. Damage to both files at once is not detected.

**Test.** `ZeroedOrMissingEndIsCorruption` in `src/sequencer/log/last_frame_test.cc` fails with a marker frame
alone.

**Cost.** That of LOSS-26.
