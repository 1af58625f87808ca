#include "kafka/client/fetch_sizer.h"

#include <algorithm>
#include <utility>

namespace epochgraph {
namespace {

constexpr std::uint64_t kWindowBatchBytes = std::uint64_t{2} << 20;
constexpr std::uint64_t kWindowMessageBytes = std::uint64_t{32} << 20;
// A single large message must not change the share.
constexpr std::uint64_t kMinResultCount = 8;
constexpr std::uint64_t kBatchesPerShare = 2;
// For busy partitions: the share, and the decompressed size of the shares of all partitions.
constexpr std::uint64_t kMaxBusyShare = 256 << 10;
constexpr std::uint64_t kMaxTotalMessageBytes = std::uint64_t{64} << 20;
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
  const std::uint64_t full_count = volume.full_count - window_start_.full_count;
  const std::uint64_t full_bytes = volume.full_bytes - window_start_.full_bytes;
  if (message_bytes < kWindowMessageBytes &&
      (batch_bytes < kWindowBatchBytes ||
       std::max(oversized_count, full_count) < kMinResultCount)) {
    return false;
  }
  window_start_ = volume;
  if (message_bytes > kMinRatioForReset * batch_bytes) return std::exchange(min_share_, 0) > 0;
  if (!can_grow || message_bytes > kMaxRatioForGrowth * batch_bytes) return false;
  std::uint64_t share = 0;
  if (full_count >= kMinResultCount && 2 * full_bytes >= batch_bytes) {
    share = std::min(kMaxBusyShare, kMaxTotalMessageBytes / volume.partition_count * batch_bytes /
                                        std::max(message_bytes, batch_bytes));
  }
  if (oversized_count >= kMinResultCount && 2 * oversized_bytes >= batch_bytes)
    share = std::max(share, kBatchesPerShare * oversized_bytes / oversized_count);
  // A smaller gain is not worth a new connection.
  if (share == 0 || share < 2 * volume.share) return false;
  min_share_ = share;
  return true;
}

}  // namespace epochgraph
