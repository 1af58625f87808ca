# R26: a trimmed log stranded a committed bulk load

**Found by** a model review of the design notes, and reproduced in the simulator.

**Symptom.** One server had no runs, the second had built its partitions and then received no epochs for 17 s, and the third lost its disk after it had written the only
checkpoints. The second still had all runs, but every replica waited for a copy, and the cluster had to be created again.

**Cause.** A replica installs its build when the log delivers the commit epoch. The log was kept for a majority, which was not the majority whose builds had committed the load.

**Failed attempt to reproduce.** A server that crashes only at the commit is still within the log, since the majority stops there too.

**Fix.** The sequencers keep the log from the seal until a majority of every partition has the commit epoch, for up to 100,000 epochs.

**What remains.** The same faults strand a load if the server answers the gateway, but gets neither epochs nor copies, for longer than that. A complete fix lets an empty
replica skip to the start of the log, which needs the catalog of that position.

**Cost.** Up to 100,000 empty epochs in the sequencers' log and memory during a build.

**Test.** `BulkLoadTest.FinishesAfterTheLossOfItsOnlyCheckpoints` fails without the fix.
`StrandedLoadTest` is the expected failure, in the simulator and with a limit of 10 epochs. With the real limit it failed in the same way, after 90 simulated minutes, which took 5 minutes. Real processes would need the 90.
