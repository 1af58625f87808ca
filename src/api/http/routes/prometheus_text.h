// The Prometheus text exposition format, version 0.0.4.
#pragma once

#include <string>
#include <string_view>

#include "base/metrics.h"

namespace epochgraph {

inline constexpr std::string_view kPrometheusContentType =
    "text/plain; version=0.0.4; charset=utf-8";

// Groups `samples` by metric, keeping their order within a metric, and prefixes each name with
// "epochgraph_".
std::string format_prometheus_text(const MetricSamples& samples);

}  // namespace epochgraph
