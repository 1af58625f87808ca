// What a PendingRequest needs before it may choose its epoch. RequestPreparer advances it.
#pragma once

#include <optional>
#include <string>

#include "gateway/scorer/request_event_types.h"

namespace epochgraph {

struct RequestPreparation {
  bool has_work() const { return has_events || !query_set_name.empty(); }

  std::string query_set_name;
  Value query_set_parameters;
  bool has_events = false;
  std::optional<RequestEvents> unsubmitted_events;
  // Kept until the leader's reply, since a conflict may need a lookup.
  std::optional<RequestEvents> submitted_events;
  std::optional<Result<EventAcceptance>> acceptance;
  // Found in a view that may be behind the leader. The request waits for a newer one.
  std::optional<Error> unconfirmed_error;
};

}  // namespace epochgraph
