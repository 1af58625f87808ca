// Advances a PaymentStream to the position that another driver's events have reached, so that
// drivers on several machines can score the recent payments of one stream.
#pragma once

#include <thread>

#include "bench/payments/payment_stream.h"
#include "tools/api_client.h"

namespace epochgraph::bench {

class StreamFollower {
 public:
  // Returns once it has caught up and the stream has advanced further. Fails over between the
  // URLs of `options`. Throws ErrorException if the stream stays idle. `stream` outlives it.
  StreamFollower(PaymentStream& stream, const ClientOptions& options,
                 const std::string& stream_name);

 private:
  void wait_for_new_events();
  // Returns the number of new events.
  Result<std::uint64_t> advance_stream();

  PaymentStream& stream_;
  ApiClient client_;
  const std::string path_;
  std::jthread thread_;
};

}  // namespace epochgraph::bench
