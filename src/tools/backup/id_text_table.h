// The text of every string node id of a backup, by the node's key: an insert-only hash table.
// Threads: any; find_text sees the insertions that happened before it.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "model/node_key.h"

namespace epochgraph {

class IdTextTable {
 public:
  explicit IdTextTable(std::uint64_t max_entry_count);

  static void append_entry(const NodeKey& key, std::string_view text, std::string& entries);
  // Takes the output of append_entry. A key may be repeated.
  void insert_entries(std::string entries);
  std::optional<std::string_view> find_text(const NodeKey& key) const;

 private:
  std::size_t compute_first_slot(const NodeKey& key) const;

  // Linear probing. A slot points into `buffers_`, and at least one stays null.
  std::vector<std::atomic<const char*>> slots_;
  std::mutex mutex_;
  std::deque<std::string> buffers_;  // Guarded by mutex_.
};

}  // namespace epochgraph
