# A check of the fixes of checkouts, queries and gateways

A model tester ran these on real processes, on a shared machine. No run lost an acknowledged event or gave a wrong answer.

| Subject | Run | Result |
| --- | --- | --- |
| PROMISE-139, PROMISE-151 | Five histories with 87,553 checkouts, under memory throttling, killed and paused leaders, paused storage and gateways, and schema changes. Three had a gateway of 0.3.0, and one of those also a sequencer. | Each was applied at most once, and each acknowledged one exactly once, at one position. A steady load showed [PROMISE-411](../bugs/PROMISE-411-gateway-throttles-retries.md). |
| PROMISE-138 | 853 random changes of properties, edge types, merge rules and TTLs | All 20,214 retries got their first acknowledgement. |
| PROMISE-140 | 4,281 texts with guards, against `collect(DISTINCT)` at the same epoch, while hubs changed | All 24,135 comparisons were equal. |
| R24 | 33 matches that overflow the DFA; 9 that time out | The results were right, and the next long match ended within 0.5 s. Three such matches took 2.4 to 4.1 times the former CPU time. |
| CRASH-112 | 54,891 reads of 7,285 epochs, with pauses beyond the retention | Positions, times and rows agreed across workers and gateways. |
| CRASH-150, CRASH-96, CRASH-95, CRASH-91 | Distinct texts, shared lists and large results at limits of 512 MiB | The gateway survived. A storage node did not: [CRASH-412](../bugs/CRASH-412-long-list-ends-a-storage-node.md). |
| CRASH-302, CRASH-303 | Their reproductions; reads beside throttled checkouts | The reproductions pass. The first fix had caused [CRASH-410](../bugs/CRASH-410-reads-of-a-closed-epoch-are-refused.md). |
| R20 | A site returned with an empty storage node | Its gateway stayed unready for the 45 s that were watched, except while another gateway was down. |
| CRASH-93, PROMISE-146 to PROMISE-149 | The code was read, and the tests of PROMISE-146 to PROMISE-149 for the API and the commands were run | No fault was seen. |

## Review of the changed tests

The changes for R35, R36, R37, R50 and R51 are each at least as strict as before. So are the other fixes' changes to older tests. The expected failures that they removed were restored for one run, and
those of the fixed bugs pass. Coverage is narrower in three places, all among tests that the fixes added:

- CRASH-112 has only unit tests now. Its expected failure had measured a real gateway's memory.
- `SiteReadinessTest` no longer checks that a site becomes unready again when the other gateway returns. The run above showed that it does.
- `FiltersGuardLaterClauses` runs a sixth of the combinations of seven of its eight patterns.

A set-up that `test_throttled_checkouts_block_no_retry_and_no_delete` shared failed to throttle in 1 of 20 runs. It now recomputes the memory limit until a checkout is throttled; the assertions are unchanged.

## Leads

- Abseil's hash tables are inconsistent after a failed allocation, so any uncharged one can turn `std::bad_alloc` into SIGSEGV. That may explain the one of CRASH-150.
- A storage node's aggregate worker skips a text whose compilation is throttled. Whether it tries again was not checked.
- Constant folding ignores every error, also `THROTTLED`, so a server that is low on memory might cache another plan than its peers.
