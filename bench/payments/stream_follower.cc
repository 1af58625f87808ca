#include "bench/payments/stream_follower.h"

#include "bench/driver/clock.h"
#include "tools/json_document.h"

namespace epochgraph::bench {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kStartTimeout = 300s;
constexpr std::uint64_t kMaxBatchEventCount = 25'000;

}  // namespace

StreamFollower::StreamFollower(PaymentStream& stream, const ClientOptions& options,
                               const std::string& stream_name)
    : stream_(stream), client_(options), path_("/v1/streams/" + stream_name) {
  wait_for_new_events();
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      if (const Result<std::uint64_t> count = advance_stream(); !count) {
        fmt::print(stderr, "cannot read the stream's position: {}\n", count.get_error().message);
      }
    }
  });
}

void StreamFollower::wait_for_new_events() {
  const MonotonicTime deadline = get_monotonic_time() + kStartTimeout;
  for (bool has_position = false;; std::this_thread::sleep_for(kPollInterval)) {
    const Result<std::uint64_t> event_count = advance_stream();
    if (event_count && std::exchange(has_position, true) && *event_count > 0) return;
    if ((event_count || is_retryable(event_count.get_error().code)) &&
        get_monotonic_time() < deadline)
      continue;
    get_or_throw(event_count);
    throw_error(ErrorCode::kDeadlineExceeded, "{} has no new event after {:.0f} s", path_,
                convert_to_seconds(kStartTimeout));
  }
}

Result<std::uint64_t> StreamFollower::advance_stream() {
  const Result<std::string> reply =
      client_.send_with_retries({"GET", path_, "", kRequestTimeout}, kRequestTimeout);
  RETURN_IF_ERROR(reply);
  const std::uint64_t position = JsonDocument(*reply)["acknowledged_seq"].get_uint64();
  const std::uint64_t start_position = stream_.get_position();
  while (stream_.get_position() < position) {
    stream_.take_batch(std::min(kMaxBatchEventCount, position - stream_.get_position()));
  }
  stream_.observe_confirmation(position, get_monotonic_time());
  return stream_.get_position() - start_position;
}

}  // namespace epochgraph::bench
