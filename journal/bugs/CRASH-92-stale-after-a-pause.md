# CRASH-92: under overload, reads stayed stale for minutes after a pause of 10 s

**Found by** a model tester of the limits: reads were 13 s old 150 s after the node had resumed.

**Cause.** The throttle added a stall's backlog to the partition's window, and reduced it by a tenth of the applied bytes. Recovery took ten times as long as the backlog.

**Fix.** The inherited window also ends 1.5 s of the partition's rate after the log's end at the stall's end. With the usual window, new events prolong a catch-up by about 2 s, and then wait.

| Option | Verdict |
| --- | --- |
| Admit nothing until the backlog is applied | It throttles a load of a quarter of the capacity after every pause, which the catch-up hardly notices. |
| Admit a tenth | The delay grows with the outage: 5.4 s after 70 s at 70% of the capacity, by calculation. |
| Only the fixed allowance | A stall of 300 ms under overload would raise the lag to 2.8 s, by calculation. So the old rule still bounds the backlog too. |

**Test.** `BacklogOfStallIsAppliedAtFullSpeedUnderContinuingLoad`: stalls of 1, 7, 20 and 70 s at 60, 80 and 200% of the capacity. It replaces `BacklogOfStallShrinksUnderOverload`, which
required that nine tenths of the capacity go to new events, and allowed 50 s for a stall of 2 s.
A model tester found that the replacement passed without the rule of a tenth, and had no window above `min_backlog_bytes`. Two tests at 50 MB/s cover these:

| Mutation | `BacklogOfShortStallShrinksByATenthOfTheAppliedBytes` | `FastPartitionAdmitsTwoSecondsOfEventsDuringCatchUp` |
| --- | --- | --- |
| No tenth is repaid | Fails | Passes |
| Only the fixed allowance | Fails | Passes |
| Only the tenth | Fails | Fails |
| A catch-up has no window of the target lag | Fails | Fails |

**Cost.** After a long stall near the capacity, producers get `THROTTLED` until the backlog is applied. They could not have been acknowledged earlier.
