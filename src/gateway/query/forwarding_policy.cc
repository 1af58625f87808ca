#include "gateway/query/forwarding_policy.h"

#include <algorithm>
#include <map>

namespace epochgraph {
namespace {

// Below this, a saved trip is hardly longer than the wake-up that a branch's reply adds.
constexpr Duration kMinRoundTrip = 400us;
constexpr Duration kMinWindowDuration = 250ms;
constexpr int kMinWindowSampleCount = 16;
// Enough for two forwarded hops among four or five servers.
constexpr std::uint32_t kMaxForwardedRequestCount = 24;
// Each request lists the servers, and each of them gets an announcement every second.
constexpr std::size_t kMaxServerCount = 64;
constexpr Duration kUpdateInterval = 10ms;
constexpr Duration kAnnouncementInterval = 1s;
// More timeouts suggest a fault between two storage servers, which direct reads would not notice.
constexpr int kMaxTimeoutPercent = 10;
constexpr Duration kMinSuspension = 250ms;
constexpr Duration kMaxSuspension = 30s;

}  // namespace

ForwardingPolicy::ForwardingPolicy(const ServerContext& context, const ReplicaSelector& selector)
    : context_(context),
      selector_(selector),
      forwarding_{.route_key = context.loop.generate_random(),
                  .max_request_count = kMaxForwardedRequestCount} {}

std::optional<ReadForwarding> ForwardingPolicy::plan_forwarding(std::uint32_t partition_count,
                                                                MonotonicTime now) {
  if (!is_round_trip_long_ || now < resume_time_) return std::nullopt;
  if (now >= next_update_time_) update_servers(partition_count, now);
  return forwarding_.servers.empty() ? std::nullopt : std::optional(forwarding_);
}

void ForwardingPolicy::update_servers(std::uint32_t partition_count, MonotonicTime now) {
  next_update_time_ = now + kUpdateInterval;
  std::vector<ServerId> servers;
  std::map<ServerId, int> partition_counts;
  for (PartitionId id; id.value < partition_count && servers.size() <= kMaxServerCount; ++id) {
    const auto server = selector_.select_replica(id, [](ServerId) { return true; });
    if (server && !selector_.is_remote(*server) && ++partition_counts[*server] == 1)
      servers.push_back(*server);
  }
  // A server that is avoided for most of its partitions comes after its substitute.
  std::ranges::stable_sort(servers, std::greater(),
                           [&](ServerId server) { return partition_counts[server]; });
  // With one other server, its next hop leads to this one in any case.
  if (servers.size() > kMaxServerCount ||
      std::ssize(servers) - std::ranges::count(servers, context_.server_id) < 2) {
    servers.clear();
  }
  const bool is_due = now >= next_announcement_time_;
  if (is_due) next_announcement_time_ = now + kAnnouncementInterval;
  const auto previous_servers = std::exchange(forwarding_.servers, std::move(servers));
  for (const ServerId server : forwarding_.servers) {
    if (is_due || std::ranges::count(previous_servers, server) == 0)
      context_.messenger.send_message(server, ReplyRouteAnnouncement{forwarding_.route_key});
  }
}

void ForwardingPolicy::record_latency(ServerId server, Duration latency, MonotonicTime now) {
  if (server == context_.server_id) return;
  window_min_latency_ = std::min(window_min_latency_, latency);
  if (latency_window_.add_sample(now) == 0) return;
  is_round_trip_long_ = std::exchange(window_min_latency_, Duration::max()) >= kMinRoundTrip;
}

void ForwardingPolicy::record_tree(bool is_complete, MonotonicTime now) {
  if (now < resume_time_) return;
  if (!is_complete) ++window_timeout_count_;
  const int tree_count = tree_window_.add_sample(now);
  if (tree_count == 0) return;
  const bool is_faulty =
      100 * std::exchange(window_timeout_count_, 0) > kMaxTimeoutPercent * tree_count;
  suspension_duration_ =
      is_faulty ? std::clamp(4 * suspension_duration_, kMinSuspension, kMaxSuspension) : Duration();
  resume_time_ = now + suspension_duration_;
}

int ForwardingPolicy::SampleWindow::add_sample(MonotonicTime now) {
  if (++sample_count == 1) end_time = now + kMinWindowDuration;
  return sample_count < kMinWindowSampleCount || now < end_time ? 0
                                                                : std::exchange(sample_count, 0);
}

}  // namespace epochgraph
