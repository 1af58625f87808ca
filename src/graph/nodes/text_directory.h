// The order of an index's strings beyond their first 8 bytes. The index orders the strings that
// share those bytes, a bucket, by their hashes. Once a bucket has a second hash, this lists the
// texts of all its hashes but the first, so that a range selects hashes instead of the whole
// bucket.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "graph/memory/undo_log.h"
#include "graph/scan.h"

namespace epochgraph::graph_internal {

class TextDirectory {
 public:
  // A string with the IndexKey::order and the IndexKey::text_hash of its entries.
  struct IndexedText {
    std::int64_t order = 0;
    std::uint32_t hash = 0;
    std::string_view text;
  };

  // Counts a current entry. `other_hash` is another hash in its bucket, if there is one.
  void add_entry(const IndexedText& value, std::optional<std::uint32_t> other_hash);
  // Requires an earlier add_entry.
  void retire_entry(const IndexedText& value, UndoPosition position);
  // Requires that the index has erased its entries that were retired before `end`.
  void erase_retired_texts(UndoPosition end);
  // Returns true once the directory is empty. No other update may follow.
  bool erase_texts(WorkBudget& budget);

  // The sorted hashes that a string in `range` can have in the bucket `order`, which holds one of
  // the range's bounds. Returns nullopt if the whole bucket must be read.
  std::optional<std::vector<std::uint32_t>> select_hashes(std::int64_t order,
                                                          const ValueRange& range,
                                                          WorkBudget& budget) const;
  // True if select_hashes finds `value`.
  bool covers_text(const IndexedText& value) const;
  std::size_t estimate_bytes() const;

 private:
  struct Bucket {
    std::uint32_t unlisted_hash = 0;
    std::size_t text_count = 0;
  };
  struct TextState {
    std::int64_t order = 0;
    std::uint32_t hash = 0;
    std::uint32_t retirement_count = 0;  // Its elements in `retirements_`.
    std::size_t entry_count = 0;         // Without the retired entries.
  };
  using Texts = std::map<std::string, TextState, std::less<>>;

  bool is_listed(const IndexedText& value) const;

  absl::flat_hash_map<std::int64_t, Bucket> buckets_;
  Texts texts_;
  // Where a text lost its last current entry.
  std::deque<std::pair<Texts::iterator, UndoPosition>> retirements_;
  std::size_t text_bytes_ = 0;
};

}  // namespace epochgraph::graph_internal
