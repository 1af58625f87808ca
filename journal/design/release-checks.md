# Checking a release

## Problem

CI failed on a test that had passed every local run. Installation had been tried only on the machine
that built the system, and the systemd unit had never been started.

## A test that passed only during a race

The test killed two replicas and waited for their names in the first line of `epochgraph status`. The
gateway notices dead nodes at once, and the sequencers report a stall about 250 ms later. From then on
the first line was the stall, which names a partition and no node. So the test passed only if a poll fell
into that window, and under AddressSanitizer none did. The product was wrong: for the whole fault, an
operator read the symptom first.

Causes now precede symptoms. The test waits for a status that has both, which is the steady state, and
also covers the loss of the sequencers' quorum.

Reading every Python test for the same mistake found these, none of which had failed yet:

| Assumption | Tests | Replacement |
| --- | --- | --- |
| A client is still working when the test interrupts it | Backup, restore, import, the example producer | A proxy holds one reply. This also makes the outcome of that request unknown to the client, which was left to chance. |
| A process has stopped when `kill(SIGSTOP)` returns | All that pause a node | The harness waits for every thread's state. |
| Every node answers one round of metrics or status in time | Hub splits, alert metrics, the console's lag view | They poll for the complete state. |
| One second is enough | Kafka backpressure, the number of snapshots under faults | They wait for the condition, and then check the same bound. |

Running the suite on a busy machine found one more. Under ThreadSanitizer, a unit test failed when two
threads both logged a slow iteration: the first log call creates spdlog's registry, whose guard the
sanitizer cannot see. The server creates it in `main`, and now the unit tests do too.

Two tests had other flaws. The shared-memory test sent messages until ten had used the ring, so it never
ended where `/proc/PID/fd` cannot be opened; it now fails with that cause. The test of a paused gateway took
25 s, because the checked load sends half of its requests there and waited 2 s for each. Avoiding that
gateway would have removed the stale requests that it executes on resuming. The load still sends them, but
waits 50 ms for a process that is stopped: 3.5 s.

## A new machine

A Debian 12 root from `debootstrap`, as an ordinary user with `sudo`.

| Step | Result |
| --- | --- |
| `npm install` | It had hung in an earlier attempt. With the host's proxy certificates it took 8 s. No download had a timeout, and a partial `node_modules` counted as installed; both are fixed. |
| `scripts/demo` | 6,046 answers checked, none wrong |
| `scripts/test` | The 19 console tests failed: without root, Chromium needs user namespaces or the package `chromium-sandbox`. They pass with that package. |
| The checkout workload on the Debian package, and on `cmake --install` | 322 answers checked on each, none wrong |

The unit ran in an emulated Debian 12 guest with systemd, by the steps of the deployment page: 8 nodes
with TLS, the quick start, an automatic restart after SIGKILL, a restart of the leader, a stop and start
of all nodes, and a purge. `systemd-analyze verify` reports nothing. Nothing needed a change.

## Files as people save them

About 290 respellings of CSV, event, schema, source, query, host and configuration files were run through
their commands, and about as many again before the release. Reading the readers found what no respelling did.

| Input | Was | Now |
| --- | --- | --- |
| A row of totals, with string ids | A node | An error; see [import.md](import.md#rows-of-totals) |
| A host list with the header `host,zone` | A host named `host` | An error |
| `10.0.1.6 storage` in a host list | All roles, in the failure domain `storage` | An error |
| A host list with CR line ends | The second host was the first one's failure domain | Read correctly |
| `failure_domain = ""` | A domain without a name | An error |
| A schema, query, configuration or token in UTF-16, as PowerShell writes it | Refused as malformed | Read by the CSV files' reader |
| `NaN`, a comment, a trailing comma or an indented event in JSON | One message about "improper structure" | The position and the mistake |
| `--column` with a misspelled name | Ignored | A note |

simdjson's DOM parser reports no position, so after a failure the on-demand parser finds it. The message
quotes no text, because a source's definition holds passwords.

## Release 0.3.0

A minimal Debian 12 root from `mmdebstrap`, an ordinary user with `sudo`, and a clone of a `file://` URL at `c134eb64`, on three CPUs of a busy machine.
The compiler cache was the host's. The tests ran in a network namespace, after their installation steps.

| Step | Result |
| --- | --- |
| `scripts/demo` | 603 answers checked, none wrong |
| `scripts/test` | 1,619 unit and 876 other tests passed, and 22 failed as expected. 50 were skipped for lack of root, the Python driver or public data. One failed, for links to three journal entries that later commits added. No package was missing. |
| The checkout profile on the Debian package in another minimal root, and on the archive | 8,304 and 7,472 answers checked, none wrong |

The changelog's upgrade steps had been written from the code, and only those for mappings and node deletes had been tried on 0.2.1. Now `tests/upgrade/test_*_steps.py`
does what a user did on 0.2.1, upgrades the cluster, shows the failure that the changelog predicts, and applies its remedy. No step was wrong.
A comparison of both releases' options, settings, metrics, routes and status fields found one omission: two removed options of `import` had no step.
The limit of stream hashes was tried only with a lowered setting. Two steps for sources were added later:

| Step | On 0.2.1 | After the upgrade | Remedy |
| --- | --- | --- | --- |
| Grant `DescribeConfigs`; Apache Kafka with ACLs, and one of three replicas stopped | The source is fresh. | It applies messages, but is `retrying` and stale, and its error names the permission. | The grant makes it fresh without a `PUT` or a restart. |
| Updates of one node in two partitions | No order either: four alternating updates in a backlog ended with the third. The guess that its merge by timestamp ordered them was wrong; it ordered only around node deletes. | The older update wins if its partition is read last. | One partition, or `latest_by`, keeps the newer one. |

The same delay could reorder updates across a change of keys, so the step now says to let the source catch up first.

Repeated at `ef37ebc9`: `scripts/demo` passed. `scripts/test` failed only `test_cluster_version_is_raised` on the new archive of 0.3.0, which has no version to raise. That case is now left out.

Repeated at `c44e3742`, the last change of the source, in a new root and on ten CPUs:

| Step | Result |
| --- | --- |
| `scripts/demo` | 1,918 answers checked, none wrong |
| `scripts/test` | 1,720 unit and 887 other tests passed, 22 failed as expected, and none failed. 48 were skipped. |
| The checkout profile on the Debian package in another minimal root, and on the archive | 6,288 and 6,592 answers checked, none wrong |

The step for `checkpoint_max_write_ratio` was tried by a script on a replica of 76 MiB from 0.2.1, with `checkpoint_max_wal_bytes` lowered to 2 MiB. On 0.2.1, 3 MB of events caused a checkpoint.
One more came with the upgrade, and then 9 MB caused none. With the ratio at 0, each 3 MB caused one again.

## Release 0.3.1

A minimal Debian 12 root from `mmdebstrap`, and an ordinary user with `sudo`. The compiler cache was a copy of the host's. The scripts installed their packages first, and the tests then ran in a network namespace.

| Step | Result |
| --- | --- |
| `scripts/test` at `1903723b` | Three failures: a unit test still expected the old name of a summed run, the journal's index lacked three entries, and R8's expected failure needed Java, which only `scripts/test-peers` installs. |
| `scripts/demo` at `aa47dc66` | 6,034 answers checked, none wrong |
| `scripts/test` at `aa47dc66` | 2,387 unit and 1,096 other tests passed, and 63 failed as expected. Two expected failures that depend on a race passed, and 57 tests were skipped. |
| The checkout profile on the Debian package of `1903723b` in another minimal root, and on the archive | 7,952 and 7,872 answers checked, none wrong |
| `scripts/check-promises` on the host, with the build of [the figures](figures-0.3.1.md) | All 11 runs passed, the rolling upgrade from 0.3.0 included. |

The [upgrade steps](check-of-the-upgrade-steps-0.3.1.md) have their own entry. `scripts/check-recovery` was not run on this release, and [is expected to fail](recovery-check.md).
