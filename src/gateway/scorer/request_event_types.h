// What a front end and the RequestEventSubmitter exchange.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "gateway/query/query_types.h"
#include "io/event_loop.h"
#include "model/event_hash.h"
#include "rpc/request_events.h"

namespace epochgraph {

struct EventAcceptance {
  Epoch epoch;  // A committed epoch that includes the events.
  EventReceipt receipt;
};

struct RequestEventResult {
  std::uint64_t owner_id = 0;
  Result<EventAcceptance> acceptance;
};

class RequestEventListener {
 public:
  virtual ~RequestEventListener() = default;
  // May be called from any thread.
  virtual EventLoop& get_loop() const = 0;
  // Runs on that loop.
  virtual void handle_event_results(std::vector<RequestEventResult> results) = 0;
};

struct EncodedRequestEvents {
  RequestEventListener* listener = nullptr;
  std::uint64_t owner_id = 0;
  RequestHeader header;
  std::string records;
  std::uint32_t event_count = 0;
  MonotonicTime deadline;
  // Only for a lookup (see RequestHeader): the hashes, and the result if none of them was applied.
  std::vector<EventHash> lookup_hashes;
  std::optional<Error> lookup_refusal;
};

}  // namespace epochgraph
