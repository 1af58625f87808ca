# The time of CI

## Problem

`.ci/run` took 1,395 s on 32 cores with its stages in sequence. The tests of the bug fixes would have taken it past 40 minutes. These are single runs on a loaded host.

| Stage | Measured | Use of the cores |
| --- | --- | --- |
| clang-tidy | 8 and 14 CPU seconds for two of 656 files; no check has over 15% | Full |
| Unit tests under AddressSanitizer | 237 s; five cases took 129 to 189 s each | A third, because of that tail |
| Cluster tests, 8 workers | 151 s for release, 261 s under AddressSanitizer | 0.8 cores per release worker |
| Peer tests, 4 workers | 206 s | Not measured |

## Choice

There are four phases. In the first, downloads run beside the builds, the fuzzers and the linters, most of which
have the lowest priority. In the second, the unit tests of all presets share the host, and the modules with long cases start first.
In the third, the cluster tests of all presets run with 16 workers in total, and nothing else runs. The fourth has the
peer tests and the expected failures.

The search for planted defects runs only in the release build, since it tests the checkers. Under ThreadSanitizer one case took over five minutes.

Running cluster tests beside low-priority builds would save more, but they measure staleness, and priorities cover neither disks
nor memory bandwidth. Unity builds were not tried, because many files define the same names in anonymous namespaces.

## Fewer chances to fail

Every cluster test ran three times. The tests of memory, of the browser, of the packages and of the benchmark runner took about 40% of the stage's 2,523 s of
test time, and their results depend on time or on the allocator. They now run only in the release build. Retrying failed tests was rejected: CRASH-79 and SEC-13
were real faults that first showed as flaky tests. A failed test stage no longer ends the run, so one run shows all failures.

On a loaded host, single-threaded model tests took up to five CPU minutes each under ThreadSanitizer, which can find nothing in them; they are now excluded there.
clang-tidy 22 skips system headers, and took 7.1, 8.7 and 12.1 CPU seconds for three files, against 12.5, 14.8 and 19.8 with version 19. The linter now runs beside the unit tests.

## After the first fixes of 0.3.0

A run with a warm compiler cache took 2,267 s: 325 for the builds, 778 for the linter and the unit tests, 835 for the cluster tests, and 329 for the rest.
The simulation's seeds started last and ran alone for minutes, and the cluster tests left a third of the cores idle.

Now the longest tests start first, the linter starts as soon as the release build exists, and the cluster tests have 19 workers instead of 16. One more single-threaded test is left out under ThreadSanitizer.

**Failed:** linting with the idle scheduling policy and 12 jobs, beside all test stages. After 20 minutes it had checked 566 of 1,065 files, because the tests left it little time.
