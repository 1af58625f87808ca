// How a gateway tells the others when its certificate expires. Its ServerReport has a sample of
// this metric, even without `include_metrics`.
#pragma once

#include <string_view>

namespace epochgraph {

inline constexpr std::string_view kCertificateValidityMetric = "certificate_remaining_seconds";

}  // namespace epochgraph
