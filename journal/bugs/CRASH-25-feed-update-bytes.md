# CRASH-25: a restarted gateway could not catch up with many large catalogs

**Found by** a model tester of the leads. After 320 changes of a 1 MB schema, one update exceeded the message limit, and encoding it caused elections.

**Cause.** An update was bounded by its count of epochs and positions only.

**Fix.** It also ends at 1 MiB of catalogs and metadata. Deliveries to storage nodes had the same fault, and now count a catalog's real size.

**Test.** `GatewayFeedTest.BoundsTheBytesOfAnUpdate` fails without the bound.

**Cost.** A changed catalog is encoded once more for each subscriber.
