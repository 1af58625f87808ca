// How a storage server tells the gateways which of its work waits for memory or disk space. A
// ServerReport has one sample of this metric for each such work, even without `include_metrics`.
#pragma once

#include <string_view>

namespace epochgraph {

inline constexpr std::string_view kWaitingWorkMetric = "storage_waiting_work";
// The values of its labels are phrases for the status, such as "index build" and "memory".
inline constexpr const char* kWaitingWorkLabel = "work";
inline constexpr const char* kWaitingResourceLabel = "resource";

}  // namespace epochgraph
