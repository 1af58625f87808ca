#include "gateway/status/withdrawal_suspension.h"

#include <spdlog/spdlog.h>

namespace epochgraph {
namespace {

constexpr Duration kSuspensionDuration = 300s;
// The withdrawn gateways must be ready before the clients reconnect.
constexpr Duration kCloseDelay = 1s;
// A load balancer may need many health checks, so the rounds repeat while a gateway is overloaded.
constexpr Duration kMinRoundInterval = 5s;
constexpr Duration kMaxRoundInterval = 64s;
static_assert(kMinRoundInterval >= 2 * WithdrawalSuspension::kMinConnectionAge);

}  // namespace

bool WithdrawalSuspension::update_state(std::span<const GatewayState> gateways, MonotonicTime now) {
  // A gateway without a delay has just started, and the known rounds precede that.
  if (!gateways.front().report.delay) joined_round_ = round_;
  has_seen_withdrawal_ |=
      !is_active(now) && std::ranges::any_of(gateways, [](const GatewayState& gateway) {
        return gateway.report.is_withdrawn;
      });
  if (round_ == joined_round_ && should_start_round(gateways, now)) ++round_;
  if (round_ != joined_round_) join_round(now);
  if (!close_time_ || now < *close_time_) return false;
  close_time_.reset();
  return true;
}

bool WithdrawalSuspension::should_start_round(std::span<const GatewayState> gateways,
                                              MonotonicTime now) const {
  if (!is_active(now)) return has_seen_withdrawal_ && is_site_overloaded(gateways);
  // A round at the very end would begin a new suspension at the gateways that joined earlier.
  return now >= next_round_time_ && now + kMinRoundInterval < end_time_ &&
         std::ranges::any_of(
             gateways, [](const GatewayState& gateway) { return gateway.report.is_overloaded; });
}

void WithdrawalSuspension::join_round(MonotonicTime now) {
  joined_round_ = round_;
  has_seen_withdrawal_ = false;
  if (!is_active(now)) {
    spdlog::warn(
        "gateway: the gateways are overloaded after a withdrawal; none withdraws for {} s, and all "
        "close their HTTP connections",
        kSuspensionDuration / 1s);
    end_time_ = now + kSuspensionDuration;
    round_interval_ = kMinRoundInterval;
  }
  close_time_ = now + kCloseDelay;
  next_round_time_ = now + round_interval_;
  round_interval_ = std::min(2 * round_interval_, kMaxRoundInterval);
}

}  // namespace epochgraph
