#include "storage/widening_policy.h"

#include <algorithm>

namespace epochgraph::storage {
namespace {

constexpr std::uint64_t kAllowanceDivisor = 8;

}  // namespace

void WideningPolicy::divide_headroom(ResourceHeadroom& headroom,
                                     std::optional<Epoch> applied_epoch) {
  std::uint64_t allowance_bytes = kUnlimitedLogBytes;
  for (Headroom* resource : {&headroom.memory, &headroom.disk}) {
    if (resource->limit_bytes == 0) continue;
    const std::uint64_t room_bytes =
        resource->available_bytes - std::min(resource->available_bytes, resource->reserve_bytes);
    allowance_bytes = std::min(allowance_bytes, room_bytes / kAllowanceDivisor);
    if (room_bytes <= resource->reserve_bytes) continue;
    const std::uint64_t withheld_bytes =
        2 * (room_bytes - resource->reserve_bytes) / kAllowanceDivisor;
    resource->growth_log_bytes -= static_cast<std::uint64_t>(
        __uint128_t{resource->growth_log_bytes} * withheld_bytes / room_bytes);
  }
  if (!applied_epoch || *applied_epoch < renewal_epoch_)
    return allowance_->limit_bytes(allowance_bytes);
  allowance_->set_bytes(allowance_bytes);
  renewal_epoch_ = committed_epoch_;
}

}  // namespace epochgraph::storage
