#include "gateway/status/withdrawal_rule.h"

#include <algorithm>
#include <vector>

namespace epochgraph {
namespace {

constexpr std::ptrdiff_t kUnreadyShareDivisor = 3;
constexpr Duration kMinExcessDelay = 3ms;

// The delay from which a server is much slower than one with `delay`, minus `delay`.
Duration compute_excess_threshold(Duration delay) { return delay / 4 + kMinExcessDelay; }

}  // namespace

bool should_withdraw(const DelayReport& own_report, std::span<const GatewayState> other_gateways) {
  if (!own_report.delay) return false;
  const Duration own_delay = *own_report.delay;
  std::vector<Duration> delays;
  std::ptrdiff_t preceding_count = 0;
  for (const auto& [report, is_ready] : other_gateways) {
    if (report.delay) delays.push_back(*report.delay);
    if (!report.delay || (!is_ready && !report.is_withdrawn)) {
      ++preceding_count;
    } else if (!own_report.is_withdrawn) {
      preceding_count += report.is_withdrawn || *report.delay >= own_delay ? 1 : 0;
    } else {
      // A ready gateway displaces a withdrawn one only if it is much slower.
      const Duration margin =
          report.is_withdrawn ? Duration() : compute_excess_threshold(own_delay);
      preceding_count += *report.delay >= own_delay + margin ? 1 : 0;
    }
  }
  if (preceding_count >= (std::ssize(other_gateways) + 1) / kUnreadyShareDivisor) return false;
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  // The lower threshold for the return keeps a gateway near the upper one from flapping.
  return own_delay - *median >
         compute_excess_threshold(*median) / (own_report.is_withdrawn ? 3 : 1);
}

bool is_site_overloaded(std::span<const GatewayState> gateways) {
  int ready_count = 0;
  int overloaded_count = 0;
  for (const auto& [report, is_ready] : gateways) {
    if (!is_ready || report.is_withdrawn) continue;
    ++ready_count;
    if (report.is_overloaded) ++overloaded_count;
  }
  return overloaded_count > 0 && 2 * overloaded_count >= ready_count;
}

}  // namespace epochgraph
