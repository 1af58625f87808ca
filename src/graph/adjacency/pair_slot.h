// One slot of a HashedPairSet: a PackedPairs, or a PairSet if the entries do not fit into that.
// It is one word, and the caller frees its memory with sweep_block.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "graph/adjacency/packed_pairs.h"
#include "graph/adjacency/pair_set.h"

namespace epochgraph::graph_internal {

class PairSlot {
 public:
  using Entry = PairSet::Entry;
  using Visitor = absl::FunctionRef<bool(std::int64_t)>;
  // What a PairSet needs. Every call for one slot passes the same.
  struct Storage {
    Arena* arena;
    UndoLog* log;
  };

  // `entries` are ordered by code and value, and none precedes an entry of the slot.
  void load_entries(std::span<const Entry> entries, const Storage& storage);
  // These free no branch.
  void add_entry(const Entry& entry, const Storage& storage);
  void remove_entry(const Entry& entry, const Storage& storage);
  // Removes the entries whose code is at least `code`, and returns them.
  PairSlot split_at_code(std::int64_t code, const Storage& storage);
  // Moves all entries to `target`, unless they are in several blocks. Returns true if it has.
  bool try_move_entries(PairSlot& target, const Storage& storage);

  // See PairSet. These visit only the values of one code.
  bool visit_values(const Entry& first, Visitor visitor, const Storage& storage) const;
  void visit_values_descending(std::int64_t code, Visitor visitor, const Storage& storage) const;
  EdgeKey sweep_block(const EdgeKey& position, bool is_obsolete, const Storage& storage);

  // Reads nothing but the slot itself.
  MemoryRange get_entries_range() const {
    if (!is_packed()) return get_tree().get_root_range();
    return {get_unverified_array(), bits_ >> kSizeShift};
  }
  // The least value of `code`, or nullopt. Only a hint for prefetching: it verifies no checksum.
  std::optional<std::int64_t> guess_value(std::int64_t code) const;
  // The same for the greatest value other than `excluded_value`.
  std::optional<std::int64_t> guess_last_value(std::int64_t code,
                                               std::int64_t excluded_value) const;

 private:
  // An EdgeTree never has this bit. The top bits then hold the array's size.
  static constexpr std::uintptr_t kPackedFlag = 2;
  static constexpr int kSizeShift = 48;
  static constexpr std::uintptr_t kAddressMask = (std::uintptr_t{1} << kSizeShift) - 8;

  bool is_packed() const { return (bits_ & kPackedFlag) != 0; }
  PackedPairs* get_unverified_array() const {
    return reinterpret_cast<PackedPairs*>(bits_ & kAddressMask);
  }
  // Verifies the checksum.
  PackedPairs* get_array() const;
  void set_array(PackedPairs* array) {
    bits_ = reinterpret_cast<std::uintptr_t>(array) | kPackedFlag | array->get_size() << kSizeShift;
  }
  EdgeTree get_tree() const { return std::bit_cast<EdgeTree>(bits_); }
  PairSet get_set(const Storage& storage) const {
    return {get_tree(), *storage.arena, *storage.log};
  }
  // Calls `update` with the slot's PairSet, which it may change.
  template <typename Update>
  void update_set(const Storage& storage, Update update);
  // Empties a packed slot.
  std::vector<Entry> take_packed_entries(const Storage& storage);

  std::uintptr_t bits_ = 0;  // An EdgeTree unless is_packed().
};

}  // namespace epochgraph::graph_internal
