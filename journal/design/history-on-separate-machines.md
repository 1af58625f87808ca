# A recorded history on separate machines

## Question

Do the [guarantees](../../docs/guarantees.md) hold at 250,000 events/s beside 40,000 queries/s, while separate machines lose power, are cut off and are delayed?

The [recorded histories](../../docs/testing.md) check every reply, but run on one machine at low rates. The [runs on separate machines](separate-machines.md) reached the peak rates,
but checked only sampled answers and the stream's last position. One machine has neither the CPU time for both, nor independent kernels and disks.
Twelve servers with 8 cores are the smallest layout that has [held these rates](figures-up-to-0.3.0.md#twelve-machines-at-peak-load) through faults.

A third run asks what the first two leave open: old and empty disks, wrong clocks, and a cut that outlasts `retention_ms` and `rebuild_delay_ms`, all at those rates.

## Verdict

**In three runs, no acknowledged event was lost or applied twice, no reply differed from its epoch, no session went back, and no age was too small.** Freshness returned after every fault.
Deadlines were not kept exactly: see [below](#deadlines).

| | Single faults | Overlapping faults | Disks, clocks and a long cut |
| --- | --- | --- | --- |
| Seconds | 450 | 370 | 430 |
| Driver's events/s, acknowledged over the whole run | 249,900 | 249,900 | 250,000 |
| Driver's queries answered, of 40,000/s offered | 93.7% | 84.9% | 94.6% |
| Driver's events; the stream ended at exactly the last | 112,624,771 | 92,624,523 | 107,624,964 |
| Driver's answers checked; wrong | 90,240; 0 | 74,202; 0 | 86,254; 0 |
| Records of the recorded clients | 248,989 | 177,042 | 410,009 |
| Their results compared with the reference graph; wrong | 225,285; 0 | 148,877; 0 | 352,074; 0 |
| Their acknowledged checkouts; lost or repeated | 10,602; 0 | 6,237; 0 | 18,484; 0 |

## Method

Commit `a5c72eb0`, unchanged, with TLS: 60 partitions × 3 replicas and six sequencers, on twelve virtual machines with 8 cores in the zones a, b and c. Five more machines ran the clients, which reached both sides of every cut.
**The network is tunnelled, and processors and tunnels vary between machines and runs.** Each figure is from one run. Before the first fault, the median second's query p99 was 48 ms in the first run, and 18 ms in the third, on other hosts.

- **The peak load** came from four `epochgraph-bench` drivers, with the standard profile at scale 0.3. Their oracle checked one answer in 200, and their other requests are not recorded singly.
- **The recorded clients** of [tests/history](../../tests/history) used the same cluster from one machine, so all their times are from one monotonic clock. They added 1,900 to 5,700 events/s.
  Seven producers sent replays and requests out of order, with `sum` properties that expose a repeated event. Six HTTP readers and one Bolt session used all read options. Three producers and three readers stayed in one zone each.
- **Further recorded clients** read from each gateway ten times a second, polled the position of the driver's stream, and sent checkouts with events, a fifth of them twice. So the checks of age, order and positions cover the driver's stream too.
- **The checker** is that of tests/history, with added checks for the checkouts and for recovery. Those additions and the start-up scripts are not in the repository.
- **A power loss** killed the processes and dropped the writes that were not synced. The restart removed the sequencers' records in `/dev/shm`, but the kernel's boot id stayed the same.

Eight defects were planted in the first run's record, one at a time, in a copy without the reads after its first 20 s. The unchanged copy passed.

| Planted defect | Failed check |
| --- | --- |
| A sum has one event too many; one too few | `rows` |
| A reply has the rows of an older epoch | `rows` |
| A connection returns to an older epoch | `session_order` |
| The same, and the reply keeps its old age | `age_ms`, `session_order` |
| An acknowledgement names an epoch without its events | `acknowledged_is_visible` |
| The final graph lacks an acknowledged checkout; has one twice | `checkout_kept`; `checkout_once` |

## Single faults

The settings were the defaults of `config generate`. *Pause* is the longest time in which no client saw a closed epoch with new events of the driver.
*Fresh after* runs from the end of the fault, or the restart, until every gateway had begun ten successive replies with a closed epoch at most 2 s old; it is accurate to about a second.
The driver's queries have a timeout of 200 ms and a staleness bound of 2 s. Their failures are counted until the next fault.

| Fault | Seconds | Pause, s | Fresh after, s | Failed queries |
| --- | --- | --- | --- | --- |
| The leader's machine loses power | 8 | 0.4 | 1.5 | 213 |
| A machine without a sequencer loses power | 8 | 0.5 | 0.1 | 961 |
| Zone b loses power | 10 | 0.5 | 0.8 | 1,514 |
| Zone a is cut off | 12 | 1.6 | 2.1 | 54,083 |
| Zone b cannot send to the others | 12 | 1.2 | 1.3 | 37,395 |
| Zone c, with the leader, cannot receive from the others | 12 | 0.9 | 1.6 | 48,869 |
| Zones a and c reach only b | 12 | 0.3 | 0.5 | 250 |
| All zones are cut off from each other | 10 | 10.4 | 1.1 | 344,344 |
| Between zones, round trips of 40 to 60 ms and 1% loss each way | 20 | 0.8 | 1.6 | 60,507 |
| Zone c is paused | 10 | 0.5 | 0.6 | 707 |
| All twelve machines lose power, with disks limited to 1,000 operations/s | 5 | 14.8 | 10.2 | 585,243 |

During the three cuts of one zone, none of 2,418 reads through the other zones' gateways was stale or failed. The drivers could still reach the cut-off gateways, which must refuse a bounded read.
No cut-off gateway accepted or acknowledged a new event; that check starts 4 s into a cut. After the power loss of all machines, the producer's backlog of 3.9 million events was gone 19 s after the restart.

## Overlapping faults

This run had small segments, frequent checkpoints, a retention of 5 s, `rebuild_delay_ms = 15000` and `hub_split_degree = 4000`. A client changed the schema 193 times. Eighteen replicas moved, and hubs were split.

| Faults | Pause, s | Closing resumed after the last fault's end, s |
| --- | --- | --- |
| Zone a is cut off, and b loses power meanwhile; c loses power just after the cut | 10.8 | 0.8 after the cut |
| A machine stays down until its replicas are being rebuilt, and another follows; then all lose power, and again 3 s into their start | 9.2 | 4.3 |
| Two replicas of 15 partitions are paused, and the third loses power | 10.3 | 0.2 after the pause |
| Zone b sends with 100 to 200 ms of delay, loss, duplicates and reordering; a cannot send to c; a loses power | 3.9 and 6.8 | 0.2 |
| Three different cuts in a row: three sequencers on each side, four apart from most storage, and one-way | 5.8 and 4.6 | During the third |
| Zone c has slow disks and b is cut off; all lose power; a starts 10 s after the others | 16.0 | 1.4 |

## Disks, clocks and a long cut

The settings were the defaults.

| Faults | Pause, s | Fresh after, s | Failed queries |
| --- | --- | --- | --- |
| The clocks of zone b are an hour ahead for 20 s | 0.1 | 0.1 | 0 |
| Zone b restarts on copies that were made 47 s earlier while it ran; c loses power 10 s later | 0.4 | 0.3 | 1,746 |
| Zone b restarts on empty disks and loses power 4 s later; then all lose power | 10.0 | 6.7 | 394,752 |
| Zone a, with the leader, is cut off for 135 s | 0.8 | 1.2 | 328,305 |
| Zone b loses power for 10 s, 3 s after that cut | 16.6 | 6.2 | 206,163 |

## Deadlines

The times include the client's round trip, and a third of the readers' requests had a timeout of 50 ms. The counts omit pipelined requests, and gateways that were down, paused or cut off.

| Run | Replies | After the deadline | Over 100 ms after it | Worst, ms |
| --- | --- | --- | --- | --- |
| Single faults | 156,039 | 1,818 | 3 | 217 |
| Disks, clocks and a long cut | 257,822 | 189 | 1 | 112 |
| Overlapping faults, with all gateways | 118,161 | 1,808 | 90, of which 85 from zone b while it was delayed | 595 |

The checker allows 100 ms, so it reports the four replies of the first two rows. The record cannot tell a late gateway ([PROMISE-6](../../README.md#known-issues)) from a stalled host or tunnel;
in one sample of the first run, the hypervisor withheld 28% of the recording machine's CPU time.

## Repeated after the last fixes

The run with single faults was repeated on a build of `1903723b` with the first version of the fix of CRASH-590. Only that fix's threshold and a patch of the Kafka client changed afterwards.

| | First run | Repeated |
| --- | --- | --- |
| Events/s; answered of 40,000 queries/s | 249,938; 93.7% | 249,977; 95.1% |
| Checked results; wrong | 225,285; 0 | 390,296; 0 |
| Acknowledged checkouts; lost or repeated | 10,602; 0 | 20,286; 0 |
| Fresh after all servers lost power; after any other fault | 10.2 s; 2.1 s | 8.3 s; 0.8 s |
| Late replies; over 100 ms late | 1,818 of 156,039; 3 | 230 of 284,217; 2 |

The hosts differed, so these do not show that the build is faster.

## Seen and left

- A sequencer that is a few epochs behind, during a cut or after a power loss, logs the error "storage nodes have applied epoch N, which this sequencer's log lacks", which suggests `backup recover`. It appeared nine times, and no case needed any action.
- Two sequencers that rejoined from empty disks logged a step of the wall clock of 2 to 3 s. A joining member sets its clock to the time of its epoch, which was probably that old.
- When the long cut ended, 46 default reads failed with `UNAVAILABLE`, because the partitions no longer retained their gateway's epoch.
- With one zone cut off, up to 16% of the driver's queries failed in some 10 s, and 2 to 3% in others. The cause of the difference was not examined.
- A withdrawn gateway sends `Connection: close`, which the recorder of tests/history ignores. In the first two runs that cost it requests without a reply; the third honored the header.

Not run: checkouts at thousands a second, Kafka, and a real reboot of a kernel.
