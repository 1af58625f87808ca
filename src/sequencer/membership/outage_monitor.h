// A leader's view of the storage servers' outages: whose replicas are to be rebuilt, whether that
// may add to the load of the other servers, and which servers have returned for good.
// See journal/design/self-repair.md.
#pragma once

#include <map>
#include <set>
#include <string>

#include "model/catalog.h"
#include "sequencer/feed/progress_table.h"

namespace epochgraph {

// The rebuilds of a wide outage wait for this multiple of the rebuild delay.
inline constexpr int kWideOutageDelayFactor = 30;

struct Outages {
  std::set<ServerId> lost_servers;       // Silent for the rebuild delay.
  std::set<ServerId> stable_servers;     // Have reported without a gap for that delay.
  std::set<ServerId> returning_servers;  // Back from a wide outage, and not stable yet.
  // Whether servers that are no spares may take replicas. That needs cluster version 4.
  bool permits_overload = false;
  // Describes an outage that probably ends by itself, such as that of a site; otherwise empty.
  std::string wide_outage;
  // True for the rebuild delay after returning servers have ended a wide outage. The others are
  // probably about to return too.
  bool is_wide_outage_ending = false;

  bool defers_rebuilds() const { return !wide_outage.empty() || is_wide_outage_ending; }
};

class OutageMonitor {
 public:
  // A `rebuild_delay` of 0 disables rebuilds.
  explicit OutageMonitor(Duration rebuild_delay) : rebuild_delay_(rebuild_delay) {}

  // Call several times a second.
  void update_outages(const Catalog& catalog, const ProgressTable& progress, MonotonicTime now);
  const Outages& get_outages() const { return outages_; }

 private:
  const Duration rebuild_delay_;
  Outages outages_;
  std::optional<MonotonicTime> update_time_;
  MonotonicTime observation_start_time_;
  std::map<ServerId, MonotonicTime> return_times_;  // Of the servers that report.
  std::set<ServerId> wide_outage_servers_;          // The silent ones, while the outage is wide.
  MonotonicTime deferral_end_time_ = MonotonicTime::min();
};

}  // namespace epochgraph
