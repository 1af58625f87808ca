// Advances a PaymentStream to the position that another driver's events have reached, so that
// drivers on several machines can score the recent payments of one stream.
#pragma once

#include <thread>

#include "api/http/http_client.h"
#include "bench/payments/payment_stream.h"

namespace epochgraph::bench {

class StreamFollower {
 public:
  // Returns once it has caught up and the stream has advanced further. `stream` outlives it.
  StreamFollower(PaymentStream& stream, HttpEndpoint endpoint, const std::string& stream_name);

 private:
  // Returns the number of new events.
  Result<std::uint64_t> advance_stream();

  PaymentStream& stream_;
  HttpClient client_;
  const std::string path_;
  std::jthread thread_;
};

}  // namespace epochgraph::bench
