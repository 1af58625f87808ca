# Tests that could not fail, and the disk space of CI

| Record | Weakness | Change | Seen to fail |
| --- | --- | --- | --- |
| R50 | Most expected failures accepted any assertion, and three any exception, so a broken set-up passed. | All use `expect_bug`, which accepts only `BugIsPresent`. `require_fix` raises it for the one condition that the bug breaks. Only the two that depend on a race are not strict. | With a client whose calls fail, nine sampled cases were expected failures before, and all fail now. |
| R35 | ThreadSanitizer skipped the model test of the threaded replay. | It runs `ReadsEqualReferenceGraphAfterShardedReplays`. The other excluded unit tests have one thread, and the excluded cluster tests measure memory. | A planted race between the shards is reported. |
| R36 | Two runs of a query could each read 1.5 times as much as a scan. | Only one may exceed the scan, and the three runs together may not exceed three scans. | Yes, if the first scan of a list counts an eighth more rows, which the old test passed. Only one of its 21 cases detects that, and none a thirty-second. |
| R37 | The site histories skipped without `/dev/net/tun`, also in CI. | They fail there, like the others. | With an empty `/dev/net` and `CI=true`, both fail; the old test skipped them. |
| R51 | The test of moved Bolt connections waited for 240 s in every build. | It waits for 60 s without a sanitizer. | Yes, if no connection moves for 90 s. The comparison with 240 s was inconclusive: that run failed in another wait, on a loaded machine. |
| R51 | The scorers' test repeats a checkout with a failed feature, and the repetition saw the first attempt's event. | Each attempt has its own card. The repetition stays, since a feature has 200 ms and CI saturates its machine. | A scorer that reads before it writes fails. If every second checkout also has a failed feature, only the new test fails. **Those failed features alone are still not detected.** |

## Disk space

One CI run failed 29 tests, because its machine's disk was full: old clones and test directories were still on it. CI itself now needs less.

| | Before | After |
| --- | --- | --- |
| The release build, with thin archives and compressed debug information | 2.8 GB | 1.6 GB |
| Files that the cluster tests of one build leave behind | 3.1 GB | Those of failed tests and of shared fixtures |

The build with AddressSanitizer takes 6.4 GB. The recorded histories now start first, because they ended the cluster stage alone.
