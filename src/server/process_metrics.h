// The CPU time, memory and disk space of this process and its machine.
#pragma once

#include <string>

#include "base/metrics.h"

namespace epochgraph {

void collect_process_metrics(const std::string& data_directory, MetricSamples& samples);

}  // namespace epochgraph
