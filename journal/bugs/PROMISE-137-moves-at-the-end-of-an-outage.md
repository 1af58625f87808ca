# PROMISE-137: the end of a wide outage starts needless moves

**Found by.** The leader's log of [a run at three sites](../design/three-sites-after-the-hot-partition.md#faults).

**Symptom.** A site returned after five minutes. Within a second, the leader began to move three replicas from two of its eight servers to others in that site, although all eight were reconnecting.
The copies took 44 to 69 s beside those that the site needed, and one replica moved back later. No data was lost.

**Cause.** `OutageMonitor` counts a server as lost after `rebuild_delay_ms` of silence, and only the wide outage held its rebuild back. That outage ends once enough of its servers report again.
The remaining ones were then rebuilt at once, even if they reported a moment later. A spare that returned first took replicas likewise.

**Fix.** When returning servers end a wide outage, rebuilds stay deferred for another `rebuild_delay_ms`, also if the outage was shorter than that. A spare that has returned from it takes no lost replica for as long.
A partition without a majority waits for neither.

**Cost.** A server that does not return with the others is rebuilt one delay later. A leader that is elected during the return does not know of the outage.

**Tests.** `EndOfAWideOutageRestartsTheDelay` and `RebuildsAServerThatStaysDownAfterAWideOutage` in `self_repair_test.cc` fail without the fix. `ReturningSpareWaitsForTheRestOfItsSite` was not run without it.
