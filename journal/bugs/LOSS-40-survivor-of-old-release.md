# LOSS-40: empty nodes copied a surviving sequencer of 0.2.0

**Found by** a model tester of the fix of LOSS-4. Empty nodes of a re-created cluster started before its sequencers, loaded the old log from
a surviving 0.2.0 process, then adopted the new log's id. They answered with old rows and acknowledged a replay that they dropped.

**Cause.** An empty node accepted data from any peer without an id, and went on claiming to be empty.

**Fix.** An empty node accepts such data only once a majority of the configured sequencers have no id, or one shows that it commits.
From then on it counts as a node with unidentified data, which a new log refuses.

**Tests.** `src/transport/log_binding_test.cc` states both rules; it does not compile against the earlier interface. The tester's script, which
needs the 0.2.0 binary, failed before the fix and passes now.

**Cost.** In one mixed cluster, an empty storage node took 0.55 s to serve, and one with data 0.12 s. While all sequencers run 0.2.0, a node without
data needs a configuration that lists a majority of them.
