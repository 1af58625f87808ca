#include "sequencer/membership/round_trip_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr Duration kPingInterval = 200ms;
constexpr Duration kWindowDuration = 2s;
constexpr int kMinSlowWindowCount = 3;
// A round trip is far longer than another if it exceeds this multiple of it by the margin.
constexpr int kSlowdownFactor = 4;
constexpr Duration kSlowdownMargin = 50ms;
constexpr int kSmoothingDivisor = 8;
// A longer round trip is an outage, which must not count for long after its end.
constexpr Duration kMaxSample = 500ms;
constexpr std::size_t kRecentPingCount = 5;
constexpr Duration kNoise = 2ms;
// Less does not repay an election.
constexpr Duration kMinGain = 10ms;

}  // namespace

RoundTripMonitor::RoundTripMonitor(const ServerContext& context) : context_(context) {
  context_.messenger.register_handler<MemberPing>([this](ServerId sender, const MemberPing& ping) {
    Peer& peer = peers_[sender];
    peer.majority_round_trip = ping.majority_round_trip;
    peer.ping_time = context_.loop.get_time();
    context_.messenger.send_message(sender, MemberPong{ping.send_time});
  });
  context_.messenger.register_handler<MemberPong>([this](ServerId sender, const MemberPong& pong) {
    const MonotonicTime now = context_.loop.get_time();
    const Duration round_trip = now.time_since_epoch() - pong.send_time;
    if (round_trip < Duration()) return;
    Peer& peer = peers_[sender];
    peer.pong_time = now;
    peer.min_round_trip = std::min(peer.min_round_trip.value_or(round_trip), round_trip);
    const Duration sample = std::min(round_trip, kMaxSample);
    const Duration mean = peer.mean_round_trip.value_or(sample);
    peer.mean_round_trip = mean + (sample - mean) / kSmoothingDivisor;
  });
}

bool RoundTripMonitor::send_pings(const std::vector<ServerId>& voters) {
  const MonotonicTime now = context_.loop.get_time();
  if (now < next_ping_time_) return false;
  // From the time of sending, a stalled member would measure only the moments at which it runs.
  const MonotonicTime due_time = std::exchange(next_ping_time_, now + kPingInterval);
  majority_round_trip_ = compute_majority_round_trip(voters, &Peer::mean_round_trip);
  measured_ping_count_ = majority_round_trip_ ? measured_ping_count_ + 1 : 0;
  recent_round_trips_.push_back(majority_round_trip_.value_or(kMaxSample));
  if (recent_round_trips_.size() > kRecentPingCount) recent_round_trips_.pop_front();
  for (const ServerId voter : voters) {
    if (voter == context_.server_id) continue;
    context_.messenger.send_message(voter,
                                    MemberPing{due_time.time_since_epoch(), majority_round_trip_});
  }
  if (now < window_end_time_) return false;
  window_end_time_ = now + kWindowDuration;
  return finish_window(voters);
}

std::optional<Duration> RoundTripMonitor::compute_majority_round_trip(
    const std::vector<ServerId>& voters, std::optional<Duration> Peer::* field) const {
  std::vector<Duration> round_trips{Duration()};  // To this member itself.
  for (const auto& [id, peer] : peers_) {
    if (std::ranges::count(voters, id) != 0 && peer.*field &&
        context_.loop.get_time() - peer.pong_time < 2 * kWindowDuration) {
      round_trips.push_back(*(peer.*field));
    }
  }
  if (round_trips.size() <= voters.size() / 2) return std::nullopt;
  std::ranges::sort(round_trips);
  return round_trips[voters.size() / 2];
}

std::optional<Duration> RoundTripMonitor::find_reported_round_trip(ServerId member) const {
  const auto found = peers_.find(member);
  if (found == peers_.end() ||
      context_.loop.get_time() - found->second.ping_time >= kWindowDuration) {
    return std::nullopt;
  }
  return found->second.majority_round_trip;
}

std::optional<Duration> RoundTripMonitor::find_shortest_reported_round_trip(
    const std::vector<ServerId>& voters) const {
  std::optional<Duration> shortest;
  for (const ServerId voter : voters) {
    if (const std::optional<Duration> round_trip = find_reported_round_trip(voter))
      shortest = std::min(shortest.value_or(*round_trip), *round_trip);
  }
  return shortest;
}

bool RoundTripMonitor::finish_window(const std::vector<ServerId>& voters) {
  const std::optional<Duration> shortest = find_shortest_reported_round_trip(voters);
  const bool is_slow = shortest && compute_majority_round_trip(voters, &Peer::min_round_trip) >
                                       kSlowdownFactor * *shortest + kSlowdownMargin;
  for (auto& [id, peer] : peers_) peer.min_round_trip.reset();
  slow_window_count_ = is_slow ? slow_window_count_ + 1 : 0;
  return slow_window_count_ >= kMinSlowWindowCount;
}

std::vector<ServerId> RoundTripMonitor::list_successors(const std::vector<ServerId>& voters,
                                                        bool is_own_link_slow) const {
  std::vector<ServerId> successors;
  const std::optional<Duration> shortest = find_shortest_reported_round_trip(voters);
  if (!shortest || recent_round_trips_.empty()) return successors;
  const Duration max_round_trip =
      std::min(*shortest * 3 / 2 + kNoise,
               is_own_link_slow ? 2 * recent_round_trips_.back() + kNoise
                                : std::ranges::min(recent_round_trips_) / 2 - kMinGain);
  for (const ServerId voter : voters) {
    const std::optional<Duration> round_trip = find_reported_round_trip(voter);
    if (round_trip && *round_trip <= max_round_trip) successors.push_back(voter);
  }
  return successors;
}

bool RoundTripMonitor::is_settled() const { return measured_ping_count_ >= 4 * kSmoothingDivisor; }

std::string RoundTripMonitor::describe_round_trip(ServerId member) const {
  const std::optional<Duration> round_trip =
      member == context_.server_id ? majority_round_trip_ : find_reported_round_trip(member);
  if (!round_trip) return "an unknown time";
  return fmt::format("{:.1f} ms", std::chrono::duration<double, std::milli>(*round_trip).count());
}

}  // namespace epochgraph
