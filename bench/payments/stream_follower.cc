#include "bench/payments/stream_follower.h"

#include "bench/driver/clock.h"
#include "tools/json_document.h"

namespace epochgraph::bench {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRequestTimeout = 1s;
constexpr std::uint64_t kMaxBatchEventCount = 25'000;

}  // namespace

StreamFollower::StreamFollower(PaymentStream& stream, HttpEndpoint endpoint,
                               const std::string& stream_name)
    : stream_(stream), client_(std::move(endpoint)), path_("/v1/streams/" + stream_name) {
  get_or_throw(advance_stream());
  while (get_or_throw(advance_stream()) == 0) std::this_thread::sleep_for(kPollInterval);
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      if (const Result<std::uint64_t> count = advance_stream(); !count) {
        fmt::print(stderr, "cannot read the stream's position: {}\n", count.get_error().message);
      }
    }
  });
}

Result<std::uint64_t> StreamFollower::advance_stream() {
  const Result<HttpResponse> response = client_.send_request("GET", path_, "", kRequestTimeout);
  RETURN_IF_ERROR(response);
  if (response->status != 200) return make_error(ErrorCode::kUnavailable, "{}", response->body);
  const std::uint64_t position = JsonDocument(response->body)["acknowledged_seq"].get_uint64();
  const std::uint64_t start_position = stream_.get_position();
  while (stream_.get_position() < position) {
    stream_.take_batch(std::min(kMaxBatchEventCount, position - stream_.get_position()));
  }
  stream_.observe_confirmation(position, get_monotonic_time());
  return stream_.get_position() - start_position;
}

}  // namespace epochgraph::bench
