#include "graph/adjacency/sketch_cache.h"

#include <algorithm>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "graph/adjacency/edge_branch.h"

namespace epochgraph::graph_internal {
namespace {

// Codes of values have 15 bits. This one stands for null, and for the indexes past the last row.
constexpr std::uint16_t kNoValueCode = 0xffff;
constexpr int kCodeBitCount = 15;

// One bit for each of 64 codes, set if the code is in [first, first + span].
std::uint64_t match_codes(const std::uint16_t* codes, std::uint16_t first, std::uint16_t span) {
  std::uint64_t bits = 0;
#ifdef __SSE2__
  const __m128i firsts = _mm_set1_epi16(static_cast<std::int16_t>(first));
  const __m128i spans = _mm_set1_epi16(static_cast<std::int16_t>(span));
  const auto match_vector = [&](std::size_t index) {
    const __m128i vector = _mm_loadu_si128(reinterpret_cast<const __m128i*>(codes + index));
    // NOLINTNEXTLINE(portability-simd-intrinsics): other processors take the loop below.
    const __m128i excess = _mm_subs_epu16(_mm_sub_epi16(vector, firsts), spans);
    return _mm_cmpeq_epi16(excess, _mm_setzero_si128());
  };
#pragma GCC unroll 4
  for (std::size_t index = 0; index < 64; index += 16) {
    const __m128i flags = _mm_packs_epi16(match_vector(index), match_vector(index + 8));
    bits |= static_cast<std::uint64_t>(_mm_movemask_epi8(flags)) << index;
  }
#else
  for (std::size_t index = 0; index < 64; ++index) {
    const bool is_match = static_cast<std::uint16_t>(codes[index] - first) <= span;
    bits |= static_cast<std::uint64_t>(is_match) << index;
  }
#endif
  return bits;
}

}  // namespace

void BlockSketch::build_codes(const EdgeBlock& block, std::size_t column) {
  prefetch_bytes(&block, block.get_size());
  undo_head_ = block.undo.head;
  range_ = block.compute_range(column);
  const std::uint64_t span =
      static_cast<std::uint64_t>(range_.max) - static_cast<std::uint64_t>(range_.min);
  shift_ = std::max(static_cast<int>(std::bit_width(span)) - kCodeBitCount, 0);
  null_rows_ = 0;
  codes_.fill(kNoValueCode);
  for (std::size_t index = 0; index < block.get_row_count(); ++index) {
    if (const Cell cell = block.get_cell(index, column); cell.is_null) {
      null_rows_ |= RowMask{1} << index;
    } else {
      codes_[index] = encode_value(cell.value);
    }
  }
}

RowMask BlockSketch::match_rows(const CellFilter& filter) const {
  const RowMask null_rows = filter.accepts_null ? null_rows_ : 0;
  if (!range_.intersects(filter.range)) return null_rows;
  const std::uint16_t first = encode_value(std::max(filter.range.min, range_.min));
  const auto span =
      static_cast<std::uint16_t>(encode_value(std::min(filter.range.max, range_.max)) - first);
  return null_rows | match_codes(codes_.data(), first, span) |
         RowMask{match_codes(codes_.data() + 64, first, span)} << 64;
}

BranchSketch* SketchCache::find_or_add_sketch(const EdgeBranch& branch, std::size_t column,
                                              TimestampMs now, std::uint64_t partition_row_count) {
  const bool is_full = byte_count_ >= kBaseByteLimit + partition_row_count / kRowsPerExtraByte;
  const auto entry = is_full ? sketches_.find(&branch) : sketches_.try_emplace(&branch).first;
  if (entry == sketches_.end()) return nullptr;
  std::vector<BranchSketch>& columns = entry->second;
  for (BranchSketch& sketch : columns) sketch.valid_children &= branch.unchanged_children;
  branch.unchanged_children = ~std::uint32_t{0};

  auto sketch = std::ranges::find(columns, column, &BranchSketch::column);
  if (sketch == columns.end()) {
    if (is_full) return nullptr;
    sketch = columns.insert(sketch, {column});
  }
  if (const std::size_t count = branch.children.size(); count > sketch->blocks.size()) {
    if (is_full) return nullptr;
    byte_count_ += (count - sketch->blocks.size()) * sizeof(BlockSketch);
    sketch->blocks.reserve(count);
    sketch->blocks.resize(count);
  }
  sketch->last_use = now;
  return &*sketch;
}

void SketchCache::drop_unused_sketches(TimestampMs now) {
  if (now - last_drop_time_ < kIdleTimeoutMs) return;
  last_drop_time_ = now;
  for (auto entry = sketches_.begin(); entry != sketches_.end();) {
    std::erase_if(entry->second, [&](const BranchSketch& sketch) {
      const bool is_unused = now - sketch.last_use >= kIdleTimeoutMs;
      if (is_unused) byte_count_ -= sketch.blocks.size() * sizeof(BlockSketch);
      return is_unused;
    });
    if (const auto visited = entry++; visited->second.empty()) sketches_.erase(visited);
  }
}

}  // namespace epochgraph::graph_internal
