#include "storage/widening_policy.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kAllowanceDivisor = 8;
constexpr std::uint64_t kMinSurplusFactor = 4;

}  // namespace

void WideningPolicy::divide_headroom(ResourceHeadroom& headroom,
                                     std::optional<Epoch> applied_epoch) {
  std::uint64_t allowance_bytes = kUnlimitedLogBytes;
  for (Headroom* resource : {&headroom.memory, &headroom.disk}) {
    if (resource->limit_bytes == 0) continue;
    const std::uint64_t room_bytes =
        resource->available_bytes - std::min(resource->available_bytes, resource->reserve_bytes);
    const std::uint64_t surplus_bytes =
        room_bytes - std::min(room_bytes, kMinSurplusFactor * resource->reserve_bytes);
    allowance_bytes =
        std::min(allowance_bytes, (std::min(room_bytes, resource->reserve_bytes) + surplus_bytes) /
                                      kAllowanceDivisor);
    if (surplus_bytes == 0) continue;
    const std::uint64_t withheld_bytes = 2 * surplus_bytes / kAllowanceDivisor;
    resource->growth_log_bytes -= static_cast<std::uint64_t>(
        __uint128_t{resource->growth_log_bytes} * withheld_bytes / room_bytes);
  }
  if (!applied_epoch || *applied_epoch < renewal_epoch_)
    return allowance_->limit_bytes(allowance_bytes);
  allowance_->set_bytes(allowance_bytes);
  renewal_epoch_ = committed_epoch_;
}

}  // namespace epochgraph::storage
