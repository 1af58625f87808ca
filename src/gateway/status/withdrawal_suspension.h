// If a site is overloaded after a withdrawal, all its gateways suspend withdrawals and close their
// connections, so that the clients spread again. A gateway that closed them alone would overload
// the others. So any gateway starts a numbered round, and the others follow its report.
// It performs no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "gateway/status/withdrawal_rule.h"

namespace epochgraph {

class WithdrawalSuspension {
 public:
  // Younger connections stay open. Otherwise the gateway that closes last would also lose the
  // clients that the others have just sent to it.
  static constexpr Duration kMinConnectionAge = 2s;

  std::uint32_t get_round() const { return round_; }
  void record_round(std::uint32_t round) { round_ = std::max(round_, round); }
  bool is_active(MonotonicTime now) const { return now < end_time_; }
  bool needs_overload_reports(MonotonicTime now) const {
    return has_seen_withdrawal_ || is_active(now);
  }
  // The first of `gateways` is this one. Returns true if it must close its connections now.
  bool update_state(std::span<const GatewayState> gateways, MonotonicTime now);

 private:
  bool should_start_round(std::span<const GatewayState> gateways, MonotonicTime now) const;
  void join_round(MonotonicTime now);

  std::uint32_t round_ = 0;  // The highest known one.
  std::uint32_t joined_round_ = 0;
  // Since the last suspension. The clients stay where they went, also after the gateway's return.
  bool has_seen_withdrawal_ = false;
  MonotonicTime end_time_;
  MonotonicTime next_round_time_;
  Duration round_interval_{};
  std::optional<MonotonicTime> close_time_;
};

}  // namespace epochgraph
