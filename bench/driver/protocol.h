// The client side of a wire protocol. An implementation encodes and decodes bytes and does no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/time.h"
#include "bench/driver/workload.h"

namespace epochgraph::bench {

enum class RequestKind : std::uint8_t {
  kHandshake,
  kQuery,
  kSampledQuery,  // A query whose rows are kept for checking.
  kEvents,
};

// The failure of one of QueryTemplate::parts.
struct PartError {
  std::size_t part_index;
  std::string code;
};

struct Reply {
  std::string error_code;  // Empty on success.
  std::string error_message;
  bool is_retryable = false;
  std::vector<PartError> part_errors;  // The first is also the error of the request.
  // The server closes the connection, and executes none of its later requests.
  bool is_last = false;

  std::uint64_t epoch = 0;
  TimestampMs epoch_time = 0;          // Only for kSampledQuery.
  std::uint64_t position = 0;          // Of the driver's stream, in the epoch that was read.
  std::uint64_t request_position = 0;  // Of the stream of requests' events, in that epoch.
  std::int64_t age_ms = 0;
  bool has_nonzero_value = false;  // Whether any value is not null, false, zero or empty.
  // Only for kSampledQuery: JSON without white space, one line for each query of the request.
  // The line of a failed part is empty.
  std::string rows;

  std::uint64_t acknowledged_seq = 0;  // For kEvents, and for a query with events.
};

struct RequestOptions {
  std::string stream = "payments";
  std::string token;  // Empty: no authentication.
  std::int64_t timeout_ms = 200;
  std::int64_t max_staleness_ms = 2000;  // 0: not sent.
  bool waits_for_acceptance_only = false;
  std::string
      query_set;  // If not empty, HTTP names this set instead of sending a template's parts.
};

// The state of one connection. Each encode call appends one request, which gets exactly one reply;
// replies arrive in the order of the requests.
class Protocol {
 public:
  virtual ~Protocol() = default;
  // The first request. Its reply also shows that the server is not paused.
  virtual void encode_handshake(std::string& output) = 0;
  // An empty `query_template` sends only `query.events`.
  virtual void encode_query(const QueryTemplate& query_template, const Query& query,
                            std::string& output) = 0;
  virtual void encode_events(const EventBatch& batch, std::string& output) = 0;
  // Decodes the first reply of `input` into the default-constructed `reply`. Returns its size, or 0
  // if it is incomplete. Throws ErrorException if it is malformed.
  virtual std::size_t decode_reply(RequestKind kind, std::string_view input, Reply& reply) = 0;
};

// `authority` is the server's HOST:PORT.
using ProtocolFactory = std::function<std::unique_ptr<Protocol>(std::string_view authority)>;

}  // namespace epochgraph::bench
