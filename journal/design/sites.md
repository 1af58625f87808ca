# Three sites

## Problem

A payment network must outlive a data center. Failure domains already gave each of three zones a replica of every partition, but a zone was also the unit of
independent clocks, and every timeout assumed that the next replica is as near as the first.

## Placement

| Option | Verdict |
| --- | --- |
| Read a `/` in `failure_domain` as `site/domain` | No format changes, but it changes the meaning of existing names. |
| Use the failure domain as the site | A site then has no two independent witnesses. |
| **A field `site`** | Chosen. It is in the catalog of cluster version 4. Messages and the storage servers' topology file keep their encoding. |

One predicate serves replicas and voters: at least three sites, and a majority in none. A move may not increase the replica's neighbors in its site, which with three sites
and three replicas keeps it there. Voters change one at a time, so each step is checked too: growing from 1+1+1 to 3+3+3 in the order of the ids passes through 3+1+1.
The [quorum rule](six-voters.md) counts a site as one domain, because a site loses power as a whole.

## What the simulation found

`tests/simulation/site_test.cc` has 6 sequencers, 3 gateways and 9 storage servers, with 15 ms each way between sites. The times are simulated.

| Finding | Change | Effect |
| --- | --- | --- |
| By design, a read that is 5 ms late makes a gateway avoid the replica for at least 100 ms, and the substitute is 30 ms away | The hedge still starts at 5 ms, but a local replica is avoided only once the other site has answered first. Other sites have their own hedge delay. | A stall of 15 ms delays no query by more than itself. |
| After the leader's site was cut off, queries at the other sites took up to 145 ms in 24 of 60 seeds. A storage server left its silent sequencer after 400 ms, often for one in the lost site, and waited another 400 ms there. | It stays with a sequencer of its site for three more timeouts, and tries the others on a second link. | Under 10 ms in all 60 seeds. Acknowledgements resume after 547 to 653 ms instead of 838 to 924. |
| A gateway whose reads were all long never returned to an avoided replica: it sent no trial for them, and a deferred trial did not count | Both now do. | Back within 300 ms after a stall of 100 ms. |

**Wrong guess.** The 145 ms were first blamed on a new leader's old progress reports, which would mark healthy replicas as impaired. Ignoring that mark for local replicas changed no figure, and was removed.

One of 1,000 random seeds exceeded the simulation's 20 s for a source to catch up: its operator had to skip dozens of invalid messages one by one, at 0.65 s each.
Raising that limit to 60 s for seeds with sites was a mistake, and is undone. A halt waited for the consumer's next heartbeat, 100 ms after the previous one; it is now submitted at once.
Without sites, a skip and the next halt take 110 instead of 132 ms. The rest is round trips: the command's barrier and commit, two confirmations of the schema, and the halt's commit.
The seed takes another course now, so its passing proves little. 1,500 seeds pass with 20 s.

No timeout of the servers had to change. Witnesses are chosen from the gateway's site first, and one in another site never moves to the front of the list.

## Real processes

The kernel has no `netem`, so `tests/history/delayed_links.py` routes the packets between sites through a TUN device and a delaying process.
With six hosts on two busy CPUs, acknowledgements resumed 0.25 to 0.98 s after the leader's site was cut off, in 31 runs.
Two runs failed at the same moment, with repeated elections although no server's loop had stalled. The delaying process had probably been starved; it now reads in batches at a raised priority, and no run has failed since.

## Not done

Nothing ran on separate machines, or at the rates of the checkout target. The benchmark's `--sites` has no delay, because that process forwards too few packets.
A traversal through a dead server's partitions pays one round trip for each hop; hops are not forwarded inside the other site.
