#include "sequencer/membership/round_trip_monitor.h"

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

}  // namespace

RoundTripMonitor::RoundTripMonitor(const ServerContext& context) : context_(context) {
  context_.messenger.register_handler<MemberPing>([this](ServerId sender, const MemberPing& ping) {
    peers_[sender].majority_round_trip = ping.majority_round_trip;
    context_.messenger.send_message(sender, MemberPong{ping.send_time});
  });
  context_.messenger.register_handler<MemberPong>([this](ServerId sender, const MemberPong& pong) {
    const Duration round_trip = context_.loop.get_time().time_since_epoch() - pong.send_time;
    std::optional<Duration>& minimum = peers_[sender].min_round_trip;
    if (round_trip >= Duration()) minimum = std::min(minimum.value_or(round_trip), round_trip);
  });
}

std::optional<ServerId> RoundTripMonitor::find_closer_voter(const std::vector<ServerId>& voters) {
  const MonotonicTime now = context_.loop.get_time();
  if (now < next_ping_time_) return std::nullopt;
  next_ping_time_ = now + kPingInterval;
  for (const ServerId voter : voters) {
    if (voter == context_.server_id) continue;
    context_.messenger.send_message(voter,
                                    MemberPing{now.time_since_epoch(), majority_round_trip_});
  }
  if (now < window_end_time_) return std::nullopt;
  window_end_time_ = now + kWindowDuration;
  return finish_window(voters);
}

std::optional<ServerId> RoundTripMonitor::finish_window(const std::vector<ServerId>& voters) {
  std::vector<Duration> round_trips;
  std::optional<std::pair<Duration, ServerId>> closest;
  for (const auto& [id, peer] : std::exchange(peers_, {})) {
    if (std::ranges::count(voters, id) == 0) continue;
    if (peer.min_round_trip) round_trips.push_back(*peer.min_round_trip);
    if (peer.majority_round_trip && (!closest || *peer.majority_round_trip < closest->first)) {
      closest.emplace(*peer.majority_round_trip, id);
    }
  }
  round_trips.emplace_back();  // To this member itself.
  std::ranges::sort(round_trips);
  majority_round_trip_.reset();
  if (round_trips.size() > voters.size() / 2) majority_round_trip_ = round_trips[voters.size() / 2];
  const bool is_slow =
      closest && majority_round_trip_ > kSlowdownFactor * closest->first + kSlowdownMargin;
  slow_window_count_ = is_slow ? slow_window_count_ + 1 : 0;
  if (slow_window_count_ < kMinSlowWindowCount) return std::nullopt;
  return closest->second;
}

}  // namespace epochgraph
