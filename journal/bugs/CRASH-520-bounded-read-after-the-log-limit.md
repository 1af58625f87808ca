# CRASH-520: default reads scan after a bounded read in a very long stall

**Open.** It is what remains of [CRASH-450](CRASH-450-bounded-read-moves-the-window.md) and [CRASH-451](CRASH-451-long-stall-discards-aggregates.md), and was found by the model that fixed them.

**Symptom.** Once a hub's changes since the closed epoch exceed the limit of its log, a read of an unclosed epoch makes the default reads scan until closing resumes.
The limit of 128 MiB corresponds to about 55 s of 20,000 inserts/s, or half of that for updates. Without spare memory it is an eighth.

**Cause.** Without the log, an aggregate serves only the epoch at which it stands, and it follows the newest one that is read.

**Not done.** Leaving it at the closed epoch would make the bounded reads scan instead. Serving both needs a second copy of every tile set and window, with its own build and memory claim.

**Test.** `test_stored_query_does_not_scan_a_hub_after_a_bounded_read_in_a_long_stall` is an expected failure.
