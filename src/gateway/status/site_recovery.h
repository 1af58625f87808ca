// Follows the recovery of a site of which most replicas were behind at once, as after its outage.
// Until they have caught up, its gateways read at other sites, over the links that carry the
// copies. It performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "rpc/gateway_messages.h"

namespace epochgraph {

struct SiteBacklog {
  std::size_t partition_count = 0;  // With a replica at the site.
  // Of those, the ones of which only other sites have a current replica.
  std::size_t remote_count = 0;
  // Of those, the ones with a running replica at the site.
  std::size_t catching_up_count = 0;
};

// By site. Empty in a cluster without sites.
std::map<std::string, SiteBacklog> compute_site_backlogs(const Topology& topology,
                                                         const ClusterHealth& health);

class SiteRecovery {
 public:
  // The copy of one replica may take minutes. After that, it probably waits for an operator.
  static constexpr Duration kProgressTimeout = 5min;

  // A recovery starts only if `has_returned`: the gateway itself was recently absent.
  void update_state(const SiteBacklog& backlog, bool has_returned, MonotonicTime now);
  bool is_active() const { return progress_time_.has_value(); }

 private:
  std::optional<MonotonicTime> progress_time_;  // Of the last decrease of `min_remote_count_`.
  std::size_t min_remote_count_ = 0;
};

}  // namespace epochgraph
