#include "sequencer/admission/window_budget.h"

#include <algorithm>
#include <bit>
#include <charconv>

namespace epochgraph {
namespace {

constexpr std::uint64_t kMinSize = StreamState::kMinWindowSize;
constexpr std::uint64_t kMinExtraSize = 2048;

// A hash takes 4 bytes, and its share of the block checksums and of partly used blocks a quarter.
std::uint64_t count_fitting_hashes(std::uint64_t budget_bytes) { return budget_bytes / 17 * 4; }

}  // namespace

std::uint64_t parse_window_budget(std::optional<std::string_view> value) {
  std::uint64_t budget_bytes = kDefaultWindowBudget;
  if (value) std::from_chars(value->data(), value->data() + value->size(), budget_bytes);
  return budget_bytes;
}

std::uint64_t count_required_hashes(std::uint64_t size, std::uint64_t event_count) {
  return std::min(event_count, kMinSize - std::min(kMinSize, size));
}

void WindowUsage::add_stream(const StreamState& stream) {
  required_hash_count_ += count_required_hashes(0, stream.get_window_size());
  full_stream_count_ += stream.get_window_size() >= kMinSize ? 1 : 0;
}

void WindowUsage::remove_stream(const StreamState& stream) {
  required_hash_count_ -= count_required_hashes(0, stream.get_window_size());
  full_stream_count_ -= stream.get_window_size() >= kMinSize ? 1 : 0;
}

std::size_t WindowUsage::compute_size_limit(std::uint64_t budget_bytes) const {
  const std::uint64_t capacity = count_fitting_hashes(budget_bytes);
  const std::uint64_t share = (capacity - std::min(capacity, required_hash_count_)) /
                              std::max<std::uint64_t>(full_stream_count_, 1);
  return std::min(StreamState::kMaxWindowSize,
                  kMinSize + (share < kMinExtraSize ? 0 : std::bit_floor(share)));
}

Status WindowUsage::check_growth(std::uint64_t hash_count, std::uint64_t budget_bytes) const {
  if (hash_count == 0 || required_hash_count_ + hash_count <= count_fitting_hashes(budget_bytes))
    return {};
  return make_error(
      ErrorCode::kThrottled,
      "the hashes of each stream's latest {0} events would exceed their budget of {1} "
      "bytes, the lesser of max_stream_hash_bytes and a sixteenth of the smallest "
      "sequencer's memory; raise that, or use a stream that has {0} events",
      kMinSize, budget_bytes);
}

}  // namespace epochgraph
