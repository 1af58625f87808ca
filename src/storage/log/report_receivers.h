// The sequencers that a server's subscriptions report to, besides the leader.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace epochgraph::storage {

struct ReportReceivers {
  std::vector<ServerId> members;
  // Increases whenever a quarter of a subscription's window is consumed. The member then needs a
  // report to keep sending.
  std::uint64_t window_number = 0;
};

}  // namespace epochgraph::storage
