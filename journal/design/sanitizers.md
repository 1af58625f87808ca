# The whole suite under sanitizers

The first full runs found no memory error, undefined behavior or data race in the product. They found
four faults in the test set-up.

| Finding | Cause | Change |
| --- | --- | --- |
| Under ThreadSanitizer, the gateway died without a message in all 14 Kafka tests. | Debian's librdkafka uses C11 threads, and g++ 12's runtime intercepts only pthreads. | That build defines the C11 functions over pthreads. Skipping the tests would have left the code with the most threads unchecked. |
| Then 20 reports, at two addresses in librdkafka: freeing a fetch buffer, and destroying a lock. | The library is not instrumented, so its atomic reference counts are invisible. The reader holds each message until it has parsed it. | `called_from_lib`, which ignores only the library's own libc calls. `race:librdkafka` would also have hidden races in our callbacks. |
| A report could go unnoticed. | AddressSanitizer exits with status 1, like an expected error, and no test read the logs of the security or benchmark clusters. | `scripts/test` collects every process's reports through `log_path`, and the harness checks each command's output. |
| The shell test waited forever after Ctrl-C. | Probably the signal arrived between libedit's prompt and its `read`. | The test waits until the process sleeps. |

Under sanitizers the unit tests took 200 to 270 s on a loaded machine, because each module was one
process, while the slowest single case seen took 52 s. ctest now runs each case as its own process.

A later run of the whole CI failed the recorded history's `minority` check 2,974 times. The logs showed
no election during the cut: nodes on loopback had begun to use Unix-domain sockets, which nftables does
not filter, so the fault was never injected. `use_unix_sockets` is now off by default.
