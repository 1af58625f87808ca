# TEST-1: `test_unread_responses_are_bounded` failed once in CI

**Found by** CI, under ThreadSanitizer. The failure blocked a whole submission.

**Wrong guess.** The record (D33) had only the end of the log, and inferred that the test waits for a gauge
above 64 MiB, of which the kernel's socket buffer can take 4 MB. The full log shows another failure:
`IndexError` in `fetch_metric("queries_total", "local")[0]`.

**Cause.** `/metrics` reports the nodes that answer within 1 s, and that includes the gateway itself. The test
keeps a worker busy with 400 replies of 2 MB, so under the sanitizer the report was late, and the response
had no sample. Six other assertions indexed such a result.

**Fix.** The harness's `fetch_metric` repeats the request until the gateway's own report is in it. The inferred
race is possible too, so the test waits for 56 MiB instead of 64. It still requires fewer than 70 MiB, and both
200 and 429 among the replies. `test_unread_metrics_stop_the_requests_behind_them` waits for a steady gauge above 3 MiB
for the same reason, and keeps its upper bound.

**A second cause.** A repeat of the cluster tests failed again under ThreadSanitizer, with `UNAVAILABLE`. The 400 queries advance steadily, but the test takes 37 to 65 s there,
and their epoch was retained for 60 s. The test measures memory, not time, so its retention and its timeouts now exceed that. Its workload and assertions are unchanged.
