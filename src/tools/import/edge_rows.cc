#include "tools/import/edge_rows.h"

#include <xxhash.h>

#include <charconv>

namespace epochgraph {
namespace {

// Two samples of this size, with hashes of this width, fit in a stream's name.
constexpr std::size_t kSampleSize = 20;
constexpr int kHashBits = 48;
// Unrelated files without timestamps often share one given row, but rarely two.
constexpr std::size_t kOuterRowCount = 2;
// Above the largest --first-row-number plus any row count; numbering after it cannot overflow.
constexpr std::int64_t kMaxRowNumber = INT64_MAX / 4 * 3;
// Only the edge's id follows an endpoint, and a string cannot hold these unescaped quotes.
constexpr std::string_view kIdPrefix = R"(},"id":)";

std::uint64_t hash_text(std::string_view text, std::uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed) >> (64 - kHashBits);
}

void append_head_hash(std::uint64_t hash, std::vector<std::uint64_t>& hashes) {
  if (hashes.size() < kOuterRowCount) hashes.push_back(hash);
}

void append_tail_hash(std::uint64_t hash, std::vector<std::uint64_t>& hashes) {
  if (hashes.size() == kOuterRowCount) hashes.erase(hashes.begin());
  hashes.push_back(hash);
}

}  // namespace

NumberedRowHashes hash_numbered_row(const std::vector<CsvCell>& cells, std::string_view event) {
  event.remove_prefix(event.find(','));
  const std::size_t id_offset = event.find(kIdPrefix);
  const std::uint64_t endpoint_hash = hash_text(event.substr(0, id_offset), 0);
  std::uint64_t cell_hash = endpoint_hash;
  for (const CsvCell& cell : cells) {
    if (!cell.text.empty()) cell_hash = hash_text(cell.text, cell_hash);
  }
  event.remove_prefix(event.find_first_of(",}", id_offset + kIdPrefix.size()));
  return {endpoint_hash, cell_hash, hash_text(event, endpoint_hash)};
}

std::optional<std::int64_t> find_numeric_edge_id(std::string_view event) {
  const std::size_t id_offset = event.find(kIdPrefix);
  if (id_offset == event.npos) return std::nullopt;
  event.remove_prefix(id_offset + kIdPrefix.size());
  const bool is_string = event.starts_with('"');
  if (is_string) event.remove_prefix(1);
  std::int64_t id = 0;
  const auto [end, error] = std::from_chars(event.data(), event.data() + event.size(), id);
  if (error != std::errc() || (is_string && *end != '"') || id < 0 || id > kMaxRowNumber)
    return std::nullopt;
  return id;
}

bool HashSample::is_full() const { return hashes_.size() == kSampleSize; }

void HashSample::add_hash(std::uint64_t hash) {
  if (is_full() && hash >= hashes_.back()) return;
  const auto position = std::ranges::lower_bound(hashes_, hash);
  if (position != hashes_.end() && *position == hash) return;
  hashes_.insert(position, hash);
  if (hashes_.size() > kSampleSize) hashes_.pop_back();
}

void RowSample::add_row(const NumberedRowHashes& row) {
  endpoint_hash_sum += row.endpoint_hash;
  endpoint_hashes.add_hash(row.endpoint_hash);
  cell_hashes.add_hash(row.cell_hash);
  event_hashes.add_hash(row.event_hash);
  if (!tail_hashes.empty() && tail_hashes.back() == row.event_hash) ++repeated_row_count;
  append_head_hash(row.event_hash, head_hashes);
  append_tail_hash(row.event_hash, tail_hashes);
}

void RowSample::add_sample(const RowSample& other) {
  endpoint_hash_sum += other.endpoint_hash_sum;
  for (const std::uint64_t hash : other.endpoint_hashes.get_hashes())
    endpoint_hashes.add_hash(hash);
  for (const std::uint64_t hash : other.cell_hashes.get_hashes()) cell_hashes.add_hash(hash);
  for (const std::uint64_t hash : other.event_hashes.get_hashes()) event_hashes.add_hash(hash);
  repeated_row_count += other.repeated_row_count;
  for (const std::uint64_t hash : other.head_hashes) append_head_hash(hash, head_hashes);
  for (const std::uint64_t hash : other.tail_hashes) append_tail_hash(hash, tail_hashes);
}

}  // namespace epochgraph
