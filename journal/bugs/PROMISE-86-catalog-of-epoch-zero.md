# PROMISE-86: during an upgrade, a 0.2.0 gateway that restarted in a young cluster answered nothing

**Found by** a model tester of the operator's tools. In a cluster's first `retention_ms`, under a leader of 0.2.1, every request on that gateway timed out.

**Cause.** While the horizon is 0, a starting gateway receives the state of epoch 0. Its catalog comes from the sequencer's configuration file and had that build's
newest cluster version, which 0.2.0 refuses to decode.

**Fix.** That catalog is sent with at most the cluster's current version.

**Test.** `UpgradeTest.OldGatewayCanDecodeTheCatalogOfEpochZero`. **Cost.** None.
