# PROMISE-137: the end of a wide outage starts needless moves (open)

**Found by.** The leader's log of [a run at three sites](../design/three-sites-after-the-hot-partition.md#faults).

**Symptom.** A site returned after five minutes. Within a second, the leader began to move three replicas from two of its eight servers to others in that site, although all eight were reconnecting.
The copies took 44 to 69 s beside those that the site needed, and one replica moved back later. No data was lost.

**Cause.** `OutageMonitor` counts a server as lost after `rebuild_delay_ms` of silence, and only the wide outage holds its rebuild back. That outage ends once enough of its servers report again.
The remaining ones are then rebuilt at once, even if they report a moment later.

**Open.** A likely fix is to restart the delay of those servers when the wide outage ends. It was found after the last source change of 0.3.0.

**Test.** `test_end_of_wide_outage_starts_no_immediate_move` in `tests/known_bugs/test_outage_end.py` is the expected failure.
