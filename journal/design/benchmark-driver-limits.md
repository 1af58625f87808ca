# The driver and the oracle at full size and at high event rates

The figures are of code that led to [commit 25a88fa](unreleased-work.md).

All figures are from a heavily loaded 32-thread host.

## Scale 100

The generator and the oracle had been sized for scale 100, but never timed. The input for the oracle was a synthetic
ten-minute run: 150 million events and 480,000 samples with placeholder answers.

| Cost | Cause | Change | Result |
| --- | --- | --- | --- |
| 0.8 to 1.1 µs per generated event | Finding a payment of the hub took 1,900 random draws. | Above scale 1 the hub's initial payments have ids that are multiples of the scale. The stream of scale 1 is unchanged. | 0.43 to 0.51 µs |
| The check was stopped after 1,040 CPU seconds. | It generated 9.5 billion payments, of which queries read the last minute. | Skip the older ones. | Still stopped, after 990 CPU seconds |
| Half of the remaining profile | Each lookup in a bitmap of 12 to 20 MB missed the cache, and the generator's arithmetic between lookups kept the misses from overlapping. | A folded bitmap of 512 KB in front; lookups in blocks; reverse lists only for sampled nodes; the stream generated on a second thread. | Together: 640 CPU seconds, 3.9 GB, 5.4 minutes on 4 contended threads |

The wrong guess was that `pow` would dominate; it was 2% of that profile. Inverting the generator's functions would avoid
the scans, but the check needs no cluster, so it can run after the machines are released.

A follower read the stream's position from one gateway and ended at its first error. It now fails over. Each connection
pool also waited 10 s for a gateway that was down, one pool after another; it now waits 0.5 s.

## The event rate

The producer ended at 1.4 million events/s. The generator's threads were started by the producer's, so they inherited its
pinning to one CPU. The generator now has one named thread, which the runner leaves unpinned above 500,000 events/s.

| Change | Effect |
| --- | --- |
| All state arrays dense at scale 1 | Worse: the sparse arrays of cards and devices had fitted the cache. Reverted. |
| Only the edges' states dense, and prefetched | From 226-297 to 154-218 ns per event |
| `TCP_CORK` around large TLS writes, and two hex digits per lookup | The producer's thread went from about 360 to 310 ns per event, in single runs. |

Against a TLS server on loopback that only acknowledges, one stream sustained an offer of 2.5 million events/s at scales
1 and 100, with the producer 70% and 77% busy. The production profile reached 2.48 million, at 97%.
