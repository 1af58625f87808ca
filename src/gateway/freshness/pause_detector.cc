#include "gateway/freshness/pause_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace epochgraph {
namespace {

constexpr std::ptrdiff_t kWitnessesPerRole = 3;
constexpr Duration kSampleInterval = 1s;
constexpr int kRetryRoundTrips = 3;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 50ms;
constexpr Duration kSecondWitnessTimeout = 16ms;
constexpr Duration kOverloadedRoundTrip = 20ms;
constexpr Duration kIsolationTimeout = 500ms;
constexpr Duration kMaxSampleAge = kSampleInterval + kIsolationTimeout;
// Two clocks drift apart by at most 0.1%, twice the largest rate at which Linux slews one.
constexpr std::int64_t kDriftDivisor = 1000;
// Both clocks are truncated to milliseconds.
constexpr TimestampMs kWallOffsetToleranceMs = 1;

std::string_view get_host(const ServerDescriptor& server) {
  return std::string_view(server.address).substr(0, server.address.rfind(':'));
}

// The processes of a cluster on one host may still have separate clocks, in sandboxes.
bool has_independent_clock(const ServerDescriptor& server, const ServerDescriptor& other,
                           bool is_single_host) {
  return server.failure_domain != other.failure_domain &&
         (is_single_host || get_host(server) != get_host(other));
}

// Whether the cluster keeps closing epochs while all hosts but `host` are down.
bool is_self_sufficient(const Topology& topology, std::string_view host) {
  const auto is_local = [&](ServerId id) {
    const ServerDescriptor* server = topology.find_server(id);
    return server != nullptr && get_host(*server) == host;
  };
  return std::ranges::all_of(topology.get_sequencers(), is_local) &&
         std::ranges::all_of(topology.partitions, [&](const PartitionPlacement& placement) {
           return 2 * std::ranges::count_if(placement.replicas, is_local) >
                  std::ssize(placement.replicas);
         });
}

struct WitnessSet {
  std::vector<ServerId> servers;
  absl::flat_hash_set<std::pair<ServerId, ServerId>> independent_pairs;  // In both orders.
};

// Those of the own site first, and in it storage servers, then sequencers. One storage server is in
// the failure domain of `own`, so that a domain that is cut off keeps a witness.
WitnessSet list_witnesses(const Topology& topology, const ServerDescriptor& own) {
  std::vector<ServerDescriptor> servers = topology.servers;
  // Each gateway starts with the servers after itself, which spreads the requests.
  std::ranges::stable_partition(servers, [&](const auto& server) { return server.id > own.id; });
  std::erase_if(servers, [&](const ServerDescriptor& server) {
    return server.id == own.id || !(server.is_storage || server.is_sequencer);
  });
  const auto is_local = [&](const auto& server) { return get_host(server) == get_host(own); };
  // No query may depend on hosts that the cluster does not need. A pause of such a cluster's main
  // host stops ingestion too.
  const bool is_single_host =
      std::ranges::all_of(servers, is_local) || is_self_sufficient(topology, get_host(own));
  std::erase_if(servers, [&](const auto& server) { return is_local(server) != is_single_host; });
  const auto neighbor = std::ranges::find_if(servers, [&](const ServerDescriptor& server) {
    return server.is_storage && server.failure_domain == own.failure_domain;
  });
  if (neighbor != servers.end()) std::rotate(servers.begin(), neighbor, neighbor + 1);
  // Spares come last, because any number of them may be down.
  absl::flat_hash_set<ServerId> replica_servers;
  for (const PartitionPlacement& placement : topology.partitions)
    replica_servers.insert(placement.replicas.begin(), placement.replicas.end());
  std::ranges::stable_partition(
      servers, [&](const auto& server) { return replica_servers.contains(server.id); });
  const auto is_in_own_site = [&](const ServerDescriptor& server) {
    return server.site == own.site;
  };
  std::ranges::stable_partition(servers, is_in_own_site);

  std::vector<const ServerDescriptor*> witnesses;
  for (const bool is_sequencer : {false, true}) {
    const auto first_index = std::ssize(witnesses);
    // Servers that share a host or a failure domain with a witness only fill the remaining slots.
    for (const bool requires_independence : {true, false}) {
      for (const ServerDescriptor& server : servers) {
        const auto is_redundant = [&](const ServerDescriptor* witness) {
          return witness == &server || (requires_independence &&
                                        !has_independent_clock(server, *witness, is_single_host));
        };
        if (server.is_sequencer == is_sequencer &&
            std::ssize(witnesses) < first_index + kWitnessesPerRole &&
            std::none_of(witnesses.begin() + first_index, witnesses.end(), is_redundant)) {
          witnesses.push_back(&server);
        }
      }
    }
  }
  std::ranges::stable_partition(witnesses,
                                [&](const auto* witness) { return is_in_own_site(*witness); });
  WitnessSet result;
  for (const ServerDescriptor* first : witnesses) {
    result.servers.push_back(first->id);
    for (const ServerDescriptor* second : witnesses) {
      if (has_independent_clock(*first, *second, is_single_host))
        result.independent_pairs.emplace(first->id, second->id);
    }
  }
  return result;
}

}  // namespace

PauseDetector::PauseDetector(const ServerContext& context, ClusterView& view,
                             FreshnessTracker& tracker)
    : context_(context),
      view_(view),
      tracker_(tracker),
      requester_id_(context.loop.generate_random()) {
  context.messenger.register_handler<UptimeReply>(
      [this](ServerId sender, const UptimeReply& reply) { handle_reply(sender, reply); });
  view.add_listener([this] {
    if (!view_.get_timeline().has_history()) return;
    if (view_.get_timeline().get_newest_catalog() != catalog_) select_witnesses();
    // A witness needs a sample from before the pause.
    if (context_.loop.get_iteration_time() < next_sample_time_) return;
    next_sample_time_ = context_.loop.get_iteration_time() + kSampleInterval;
    send_requests(witnesses_);
  });
}

void PauseDetector::select_witnesses() {
  catalog_ = view_.get_timeline().get_newest_catalog();
  const Topology& topology = view_.get_configured_catalog()->topology;
  const ServerDescriptor* own = topology.find_server(context_.server_id);
  WitnessSet witnesses = list_witnesses(topology, own != nullptr ? *own : ServerDescriptor());
  witnesses_ = std::move(witnesses.servers);
  independent_pairs_ = std::move(witnesses.independent_pairs);
  absl::erase_if(offsets_, [&](const auto& entry) {
    return std::ranges::find(witnesses_, entry.first) == witnesses_.end();
  });
  next_sample_time_ = shared_clock_end_time_ = {};
  is_only_server_ = std::ranges::none_of(topology.servers, [&](const ServerDescriptor& server) {
    return server.id != context_.server_id && (server.is_storage || server.is_gateway);
  });
  // The new witnesses have not received the rounds that queries wait for.
  if (requested_round_ > verified_round_) schedule_round();
}

bool PauseDetector::are_independent(ServerId first, ServerId second) const {
  return independent_pairs_.contains({first, second});
}

bool PauseDetector::has_own_clock(ServerId witness) const {
  const auto entry = offsets_.find(witness);
  if (entry == offsets_.end()) return false;
  const ClockOffset& offset = entry->second;
  // Clones of a virtual machine have equal boot ids, but not equal uptimes.
  return !offset.boot_id.empty() && offset.boot_id == context_.loop.get_boot_time().boot_id &&
         offset.lower_bound <= Duration() && offset.upper_bound >= Duration();
}

std::uint64_t PauseDetector::request_round() {
  if (context_.loop.get_iteration_time() >= shared_clock_end_time_) {
    wall_offset_ms_.reset();
    return schedule_round();
  }
  const TimestampMs offset_ms =
      context_.loop.get_wall_time() - context_.loop.get_time().time_since_epoch() / 1ms;
  if (wall_offset_ms_ && std::abs(offset_ms - *wall_offset_ms_) <= kWallOffsetToleranceMs)
    return requested_round_;
  wall_offset_ms_ = offset_ms;
  return schedule_round();
}

std::uint64_t PauseDetector::schedule_round() {
  requested_round_ = sent_round_ + 1;
  if (witnesses_.empty()) return requested_round_;
  pacer_.record_query(context_.loop.get_iteration_time());
  if (!std::exchange(is_start_deferred_, true)) {
    // Deferred, so that the queries of one iteration share a round.
    context_.loop.defer_task([this] {
      is_start_deferred_ = false;
      start_round_if_due();
    });
  }
  return requested_round_;
}

bool PauseDetector::has_recent_reply() const {
  const MonotonicTime min_time = context_.loop.get_time() - kMaxSampleAge;
  return std::ranges::any_of(
      offsets_, [&](const auto& entry) { return entry.second.update_time >= min_time; });
}

void PauseDetector::start_round_if_due() {
  // While isolated, the retries of the watched round ask all witnesses.
  if (!pacer_.has_queries() || witnesses_.empty() || is_isolated_) return;
  const MonotonicTime start_time = pacer_.get_start_time(watched_round_ != 0);
  const MonotonicTime now = context_.loop.get_time();
  if (start_time != start_timer_time_ || start_time <= now) {
    context_.loop.cancel_timer(start_timer_);
    start_timer_time_ = MonotonicTime::max();
  }
  if (start_time > now) {
    if (std::exchange(start_timer_time_, start_time) == start_time) return;
    start_timer_ = context_.loop.start_timer(start_time - now, [this] {
      start_timer_time_ = MonotonicTime::max();
      start_round_if_due();
    });
    return;
  }
  const auto second = std::ranges::find_if(
      witnesses_, [&](ServerId server) { return are_independent(witnesses_[0], server); });
  if (storage_round_trip_time_ > kOverloadedRoundTrip && now >= next_overload_round_time_) {
    // The sequencers run no queries. All gateways share them, so they get only some of the rounds.
    next_overload_round_time_ = now + kOverloadedRoundTrip / 2;
    send_requests(witnesses_);
  } else if (second == witnesses_.end() || is_second_witness_silent_) {
    send_requests(std::array{witnesses_[0]});
  } else {
    send_requests(std::array{witnesses_[0], *second});
  }
}

void PauseDetector::watch_last_round() {
  watched_round_ = sent_round_;
  retry_count_ = 0;
  silence_ = std::clamp(kRetryRoundTrips * round_trip_time_, kMinRetryDelay, kMaxRetryDelay);
  retry_timer_ = context_.loop.start_timer(silence_, [this] { retry_round(); });
}

void PauseDetector::send_requests(std::span<const ServerId> servers) {
  const UptimeRequest request{requester_id_, ++sent_round_,
                              context_.loop.get_time().time_since_epoch()};
  if (pacer_.has_queries()) needed_round_ = sent_round_;
  pacer_.record_round();
  request_count_ += servers.size();
  for (const ServerId server : servers) context_.messenger.send_message(server, request);
  if (watched_round_ == 0 && needed_round_ > verified_round_) watch_last_round();
}

void PauseDetector::retry_round() {
  // Only after all witnesses have been asked.
  if (++retry_count_ > 1 && silence_ >= kSecondWitnessTimeout &&
      answered_round_ > verified_round_) {
    is_second_witness_silent_ = true;
    return verify_round(answered_round_);
  }
  send_requests(witnesses_);
  is_isolated_ = silence_ >= kIsolationTimeout;
  const Duration delay = std::min(silence_, kMaxRetryDelay);
  silence_ += delay;
  retry_timer_ = context_.loop.start_timer(delay, [this] { retry_round(); });
  listener_();
}

void PauseDetector::handle_reply(ServerId sender, const UptimeReply& reply) {
  const auto witness = std::ranges::find(witnesses_, sender);
  if (reply.request.requester_id != requester_id_ || witness == witnesses_.end()) return;
  const bool is_compared = compare_clocks(sender, reply);
  const bool is_clock_shared =
      is_only_server_ &&
      std::ranges::all_of(witnesses_, [&](ServerId server) { return has_own_clock(server); });
  shared_clock_end_time_ =
      is_clock_shared ? context_.loop.get_time() + kMaxSampleAge : MonotonicTime();
  if (!is_compared) return;
  const std::uint64_t round = reply.request.round;
  std::uint64_t& witness_round = offsets_[sender].answered_round;
  witness_round = std::max(witness_round, round);
  const Duration round_trip_time =
      context_.loop.get_time().time_since_epoch() - reply.request.send_time;
  const Topology& topology = catalog_->topology;
  const bool is_local_storage = !topology.find_server(sender)->is_sequencer &&
                                topology.get_site(sender) == topology.get_site(context_.server_id);
  if (is_local_storage) {
    storage_round_trip_time_ +=
        (std::min(round_trip_time, kMaxRetryDelay) - storage_round_trip_time_) / 8;
  }
  const std::optional<std::uint64_t> independent_round = find_independent_round(sender);
  // A witness behind a slow link would delay each query, so it counts as silent.
  if (independent_round >= round &&
      round_trip_time <= std::max(kSecondWitnessTimeout / 2, 2 * round_trip_time_)) {
    is_second_witness_silent_ = false;
  }
  if (round <= verified_round_) return;
  answered_round_ = std::max(answered_round_, round);
  round_trip_time_ += (std::min(round_trip_time, kMaxRetryDelay) - round_trip_time_) / 8;
  // All gateways share the sequencers, so those are asked only after a delay, like other sites.
  if (is_local_storage) {
    std::rotate(witnesses_.begin(), witness, witness + 1);
  }
  const std::uint64_t proven_round =
      is_second_witness_silent_ ? round : std::min(round, independent_round.value_or(round));
  if (proven_round > verified_round_) verify_round(proven_round);
}

std::optional<std::uint64_t> PauseDetector::find_independent_round(ServerId witness) const {
  std::optional<std::uint64_t> round;
  for (const ServerId other : witnesses_) {
    if (!are_independent(witness, other)) continue;
    const auto offset = offsets_.find(other);
    round =
        std::max(round.value_or(0), offset != offsets_.end() ? offset->second.answered_round : 0);
  }
  return round;
}

void PauseDetector::verify_round(std::uint64_t round) {
  verified_round_ = round;
  is_isolated_ = false;
  if (round >= watched_round_) {
    watched_round_ = 0;
    context_.loop.cancel_timer(retry_timer_);
    if (needed_round_ > round) watch_last_round();
  }
  start_round_if_due();
  listener_();
}

bool PauseDetector::compare_clocks(ServerId sender, const UptimeReply& reply) {
  const MonotonicTime now = context_.loop.get_time();
  const ClockOffset sample{reply.boot_id, reply.uptime - now.time_since_epoch(),
                           reply.uptime - reply.request.send_time, now};
  const auto [entry, is_new] = offsets_.try_emplace(sender, sample);
  ClockOffset& known = entry->second;
  if (is_new || known.boot_id != reply.boot_id) {
    known = sample;
    return false;
  }
  const Duration drift = (now - known.update_time) / kDriftDivisor + 1us;
  const Duration lower_bound = known.lower_bound - drift;
  const Duration upper_bound = known.upper_bound + drift;
  if (sample.lower_bound > upper_bound) {
    const Duration lost_time = sample.upper_bound - lower_bound;
    spdlog::debug("gateway: this host's clock has lost up to {} ms against {}", lost_time / 1ms,
                  view_.get_server_name(sender));
    tracker_.record_pause(context_.loop.get_time(), lost_time);
    // The other witnesses would report the same pause again.
    for (auto& [server, offset] : offsets_) offset.upper_bound += lost_time;
  }
  known = sample;
  // Otherwise one of the two clocks has stood still.
  if (sample.lower_bound <= upper_bound && sample.upper_bound >= lower_bound) {
    known.lower_bound = std::max(sample.lower_bound, lower_bound);
    known.upper_bound = std::min(sample.upper_bound, upper_bound);
  }
  return true;
}

}  // namespace epochgraph
