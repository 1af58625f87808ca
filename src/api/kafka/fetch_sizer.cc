#include "api/kafka/fetch_sizer.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr std::uint64_t kWindowBatchBytes = std::uint64_t{2} << 20;
constexpr std::uint64_t kWindowMessageBytes = std::uint64_t{32} << 20;
// A single large message must not change the share.
constexpr std::uint64_t kMinOversizedCount = 8;
constexpr std::uint64_t kBatchesPerShare = 2;
// Of compression. The gap between the two prevents an oscillation.
constexpr std::uint64_t kMaxRatioForGrowth = 8;
constexpr std::uint64_t kMinRatioForReset = 16;

}  // namespace

bool FetchSizer::update_share(const FetchVolume& volume, bool can_grow) {
  const std::uint64_t batch_bytes = volume.batch_bytes - window_start_.batch_bytes;
  const std::uint64_t oversized_count = volume.oversized_count - window_start_.oversized_count;
  const std::uint64_t oversized_bytes = volume.oversized_bytes - window_start_.oversized_bytes;
  const std::uint64_t message_bytes =
      volume.message_bytes - std::min(volume.message_bytes, window_start_.message_bytes);
  if (message_bytes < kWindowMessageBytes &&
      (batch_bytes < kWindowBatchBytes || oversized_count < kMinOversizedCount)) {
    return false;
  }
  window_start_ = volume;
  if (message_bytes > kMinRatioForReset * batch_bytes) return std::exchange(min_share_, 0) > 0;
  if (!can_grow || oversized_count < kMinOversizedCount || 2 * oversized_bytes < batch_bytes ||
      message_bytes > kMaxRatioForGrowth * batch_bytes) {
    return false;
  }
  min_share_ = kBatchesPerShare * oversized_bytes / oversized_count;
  return true;
}

}  // namespace epochgraph
