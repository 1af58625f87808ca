// Sends the server's progress reports and statistics to the sequencers.
// Threads: the event loop's.
#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <vector>

#include "storage/hosting_catalog.h"
#include "storage/log/report_receivers.h"
#include "storage/replica_set.h"
#include "storage/scheduling.h"

namespace epochgraph::storage {

class ProgressReporter {
 public:
  // Adds the current subscriptions to a report, and their members to the second argument. Sets
  // is_progressing of the report's replicas.
  using SubscriptionSource = absl::AnyInvocable<void(ProgressReport&, ReportReceivers&)>;

  ProgressReporter(StorageContext& context, const HostingCatalog& hosting,
                   const ReplicaSet& replica_set, SubscriptionSource append_subscriptions);

  // Sends a report if it would differ from the last in more than applied and restart epochs, and
  // starts the periodic reports.
  void report_changes();
  // One entry for each hosted partition.
  void append_replicas(std::vector<ReplicaProgress>& replicas) const;
  // Adds `headroom` to the next report.
  void record_headroom(const HeadroomReport& headroom) { report_.headroom = headroom; }
  // Queues `digest` for send_statistics.
  void record_digest(const ReplicaDigest& digest);
  // True if this run of the server recently sent `digest`.
  bool has_reported_digest(const ReplicaDigest& digest) const;
  // Called about once a second.
  void send_statistics();

 private:
  // An election needs the chain hash also while no subscription is renewed.
  void send_position();
  void build_report();
  // True if only the leader needs `report_` now.
  bool can_skip_members() const;
  void send_report(bool includes_members);

  StorageContext& context_;
  const HostingCatalog& hosting_;
  const ReplicaSet& replica_set_;
  SubscriptionSource append_subscriptions_;
  ProgressReport report_;
  ProgressReport sent_report_;
  ReportReceivers receivers_;
  // Both are of the last report to the members.
  MonotonicTime member_report_time_;
  std::uint64_t sent_window_number_ = 0;
  std::size_t fallback_member_index_ = 0;
  OwnedTimer report_timer_;

  std::vector<ReplicaDigest> digests_;
  std::deque<ReplicaDigest> recent_digests_;
};

}  // namespace epochgraph::storage
