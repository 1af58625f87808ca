#include "kafka/client/connection_tracker.h"

namespace epochgraph {

void ConnectionTracker::handle_log_line(std::string_view line) {
  constexpr std::string_view kMarker = ": Broker changed state ";
  const std::size_t index = line.find(kMarker);
  if (index == std::string_view::npos) return;
  const std::string_view broker_name = line.substr(0, index);
  const std::string_view transition = line.substr(index + kMarker.size());
  if (broker_name.ends_with("/internal")) return;
  // A bootstrap connection serves no fetch, and librdkafka closes it after the first metadata.
  const bool may_fetch = is_fetching_ && !broker_name.ends_with("/bootstrap");
  if (transition.starts_with("UP -> ")) {
    --connection_count_;
    if (may_fetch) has_lost_connection_ = true;
  } else if (transition.ends_with(" -> UP")) {
    ++connection_count_;
    has_connected_ = true;
    if (may_fetch && has_lost_connection_) has_reconnected_ = true;
  }
}

}  // namespace epochgraph
