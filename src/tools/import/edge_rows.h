// What an import learns about the rows of an edge file: a sample that recognizes the file after a
// correction, and the range of its ids.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/import/csv_parser.h"

namespace epochgraph {

// Stored in stream names, so the hash functions must not change. None covers the row's number.
struct NumberedRowHashes {
  std::uint64_t endpoint_hash = 0;
  std::uint64_t cell_hash = 0;   // With the endpoints. Survives a change of options.
  std::uint64_t event_hash = 0;  // Survives a change of spelling.
};

// `event` is the row's line from CsvEventMapping::convert_block.
NumberedRowHashes hash_numbered_row(const std::vector<CsvCell>& cells, std::string_view event);
// The edge's id, if a row number could equal it.
std::optional<std::int64_t> find_numeric_edge_id(std::string_view event);

// The smallest distinct hashes, which are a uniform sample of the distinct rows.
class HashSample {
 public:
  void add_hash(std::uint64_t hash);
  bool is_full() const;
  const std::vector<std::uint64_t>& get_hashes() const { return hashes_; }

 private:
  std::vector<std::uint64_t> hashes_;  // Ascending.
};

struct RowSample {
  std::uint64_t endpoint_hash_sum = 0;
  HashSample endpoint_hashes;
  HashSample cell_hashes;
  HashSample event_hashes;
  // The event_hash of the first two rows, and of the last two.
  std::vector<std::uint64_t> head_hashes;
  std::vector<std::uint64_t> tail_hashes;
  std::int64_t repeated_row_count = 0;  // Rows that equal their predecessor.

  // Both are called in file order.
  void add_row(const NumberedRowHashes& row);
  void add_sample(const RowSample& other);
};

// Inclusive, and empty by default. Stored in stream names.
struct EdgeIdRange {
  static constexpr std::uint32_t kAnyType = 0;

  std::uint32_t type_hash = kAnyType;
  std::int64_t min_id = INT64_MAX;
  std::int64_t max_id = -1;

  bool is_empty() const { return min_id > max_id; }
  void add_range(const EdgeIdRange& other) {
    min_id = std::min(min_id, other.min_id);
    max_id = std::max(max_id, other.max_id);
  }
  bool has_overlap(const EdgeIdRange& other) const {
    return (type_hash == other.type_hash || type_hash == kAnyType || other.type_hash == kAnyType) &&
           min_id <= other.max_id && other.min_id <= max_id;
  }
};

}  // namespace epochgraph
