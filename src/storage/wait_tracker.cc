#include "storage/wait_tracker.h"

#include <spdlog/spdlog.h>

#include <array>

#include "rpc/waiting_work.h"

namespace epochgraph::storage {
namespace {

struct WorkDescription {
  const char* work;
  const char* resource;
};

// Indexed by WaitingWork.
constexpr std::array<WorkDescription, 8> kDescriptions{{{"next epoch", "memory"},
                                                        {"index build", "memory"},
                                                        {"hub split", "memory"},
                                                        {"checkpoint load", "memory"},
                                                        {"replica copy", "memory"},
                                                        {"build of a bulk load", "memory"},
                                                        {"checkpoint", "disk space"},
                                                        {"catch-up", "disk space"}}};

const WorkDescription& get_description(WaitingWork work) {
  return kDescriptions.at(static_cast<std::size_t>(work));
}

}  // namespace

void WaitTracker::record_wait(WaitingWork work, Duration duration) {
  if (!is_waiting(work))
    spdlog::warn("the {} waits for {}", get_description(work).work, get_description(work).resource);
  end_times_[work] = loop_.get_time() + duration;
}

bool WaitTracker::is_waiting(WaitingWork work) const {
  const auto found = end_times_.find(work);
  return found != end_times_.end() && loop_.get_time() < found->second;
}

void WaitTracker::append_samples(MetricSamples& samples) const {
  for (const auto& [work, end_time] : end_times_) {
    if (!is_waiting(work)) continue;
    samples.push_back({std::string(kWaitingWorkMetric),
                       "Present while the work waits for the resource.",
                       MetricType::kGauge,
                       1,
                       {{kWaitingWorkLabel, get_description(work).work},
                        {kWaitingResourceLabel, get_description(work).resource}}});
  }
}

}  // namespace epochgraph::storage
