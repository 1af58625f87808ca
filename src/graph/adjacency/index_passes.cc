#include "graph/adjacency/index_passes.h"

#include <algorithm>
#include <bit>

namespace epochgraph::graph_internal {
namespace {

constexpr std::uint64_t kMinPassRowCount = 1 << 19;
constexpr std::uint64_t kMaxPassCount = 16;
constexpr std::uint64_t kRowsPerSample = 128;
// Of the hash set of RepeatIndex at its lowest load; sorting takes two entries of 16 bytes.
constexpr std::uint64_t kPassBytesPerRow = 40;
// The packed entries of the id and of the neighbor, and a repeat.
constexpr std::uint64_t kIndexBytesPerRow = 16;

}  // namespace

std::size_t count_index_passes(std::uint64_t row_count) {
  return std::min(std::bit_ceil(row_count / kMinPassRowCount + 1), kMaxPassCount);
}

std::uint64_t estimate_index_build_bytes(std::uint64_t row_count) {
  return row_count / count_index_passes(row_count) * kPassBytesPerRow +
         row_count * kIndexBytesPerRow;
}

std::vector<std::int64_t> IndexPasses::choose_bounds(EntrySource source) const {
  const std::size_t pass_count = count_index_passes(row_count_);
  std::vector<std::int64_t> sample;
  if (std::uint64_t entry_count = 0; pass_count > 1) {
    source([&](const PairSet::Entry& entry) {
      // A fixed stride would miss the codes of a periodic list.
      if (mix_bits(++entry_count) % kRowsPerSample == 0) sample.push_back(entry.code);
    });
  }
  std::ranges::sort(sample);
  std::vector<std::int64_t> bounds;
  for (std::size_t pass = 1; pass < pass_count && !sample.empty(); ++pass)
    bounds.push_back(sample[pass * sample.size() / pass_count]);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());
  return bounds;
}

// A code with more entries than one pass's share is a quantile, and so the least code of a pass.
// The source visits the entries of that code in sorted order, so they bypass the sort.
void IndexPasses::sort_codes(EntrySource source, PassVisitor visitor) const {
  const std::vector<std::int64_t> bounds = choose_bounds(source);
  for (std::size_t pass = 0; pass <= bounds.size(); ++pass) {
    const std::int64_t min_code = pass == 0 ? kMinCell : bounds[pass - 1];
    const std::int64_t max_code = pass == bounds.size() ? kMaxCell : bounds[pass] - 1;
    std::vector<PairSet::Entry> min_code_entries;
    std::vector<PairSet::Entry> entries;
    entries.reserve(bounds.empty() ? row_count_
                                   : row_count_ / count_index_passes(row_count_) / 8 * 9);
    source([&](const PairSet::Entry& entry) {
      if (entry.code < min_code || entry.code > max_code) return;
      (entry.code == min_code ? min_code_entries : entries).push_back(entry);
      if (min_code_entries.size() < kChunkEntryCount) return;
      visitor(min_code_entries);
      min_code_entries.clear();
    });
    if (!min_code_entries.empty()) visitor(min_code_entries);
    PairSet::sort_by_code(entries, code_bit_count_);
    if (!entries.empty()) visitor(entries);
  }
}

}  // namespace epochgraph::graph_internal
