# PROMISE-10: workers never learned an added node's address

**Found by** a model reviewer of the design. On a storage-only node, each hop forwarded to a later node went to an empty address and cost a hedge delay.

**Cause.** The storage role gave addresses only to the main loop's network.

**Fix.** The main network passes every address that it learns to the workers.

**Test.** `TcpNetworkTest.PassesEarlierAndLaterAddressesToAWorker` covers the new call, so it cannot run without the fix. The reviewer's script covers
the whole process, and passes now. No cost.
