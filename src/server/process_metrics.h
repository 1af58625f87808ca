// The CPU time, memory and disk space of this process and its machine.
#pragma once

#include <string>

#include "base/metrics.h"
#include "resources/memory_budget.h"

namespace epochgraph {

void collect_process_metrics(const std::string& data_directory, MemoryBudget& budget,
                             MetricSamples& samples);

// Combines the samples of a process's loops that have equal names and labels.
MetricSamples combine_loop_metrics(MetricSamples samples);

}  // namespace epochgraph
