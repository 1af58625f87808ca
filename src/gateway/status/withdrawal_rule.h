// Decides whether a gateway withdraws, which means that it fails /readyz because its machine is
// much slower than those of the other gateways of its site. It performs no I/O. See
// journal/design/slow-machines.md.
#pragma once

#include <span>

#include "rpc/delay_meter.h"

namespace epochgraph {

// An error with this field is caused by a withdrawal. The gateway still answers queries.
inline constexpr const char* kWithdrawalErrorField = "machine_delay_ms";

struct GatewayState {
  DelayReport report;  // Without a delay if there is no recent one.
  bool is_ready = false;
};

// A gateway withdraws only while at most a third of the gateways, itself included, are then unready
// for any reason. The slowest ones have precedence.
bool should_withdraw(const DelayReport& own_report, std::span<const GatewayState> other_gateways);

// Whether at least half of the ready ones among all `gateways` of a site are overloaded. A single
// slow machine of three is no overload of the site.
bool is_site_overloaded(std::span<const GatewayState> gateways);

}  // namespace epochgraph
