// Converts between the strings of one edge type and their cells. A text cell is one of:
//   a dictionary code   of a property; at most StringDictionary::kMaxCode;
//   a UUID's low half   of an id; it has one of the top 16 bits set, unlike any address;
//   an address          of any other string, as in cell.h.
// The key id of such a UUID is its high half XOR a keyed hash of the low half. That is one Feistel
// round: the key id collides as rarely as a keyed hash, and the two cells determine the UUID.
// Threads: the const functions change nothing.
#pragma once

#include <optional>
#include <vector>

#include "graph/memory/cell.h"
#include "graph/memory/string_dictionary.h"
#include "model/node_key.h"
#include "model/uuid.h"

namespace epochgraph::graph_internal {

// These classify the value of a text cell that is not null.
inline bool is_dictionary_code(std::int64_t value) {
  return static_cast<std::uint64_t>(value) <= StringDictionary::kMaxCode;
}
inline bool is_uuid_half(std::int64_t value) { return value >> 48 != 0; }
inline bool is_text_address(std::int64_t value) {
  return !is_dictionary_code(value) && !is_uuid_half(value);
}

// The id in the key of an edge with the string id `text`.
std::int64_t compute_key_id(std::string_view text, const IdHashKey& hash_key);

class TextCoder {
 public:
  // Ownership: `arena` and `log` outlive the coder.
  TextCoder(Arena& arena, const UndoLog& log) : arena_(arena), log_(log) {}

  // Called for every catalog. `column_count` never decreases.
  void configure_columns(std::size_t column_count, const IdHashKey& hash_key);

  Cell encode_id(std::string_view text);
  // The text of a UUID is in `buffer`.
  Scalar decode_id(std::int64_t key_id, const Cell& cell, UuidText& buffer) const;

  // `value` has any type. The caller must release a text cell, unless it equals `replaced`, which
  // is the same row's previous cell.
  Cell encode_property(std::size_t column, const Scalar& value, const Cell& replaced) {
    if (value.type != ScalarType::kString) return encode_non_text(value);
    const bool is_short = value.text.size() <= StringDictionary::kMaxTextBytes;
    return encode_text(column, value.text, is_short ? hash_string(value.text) : 0, replaced);
  }
  // The same, if `text_hash` is the hash_string of a string `value`.
  Cell encode_property(std::size_t column, const Scalar& value, std::uint64_t text_hash,
                       const Cell& replaced) {
    if (value.type != ScalarType::kString) return encode_non_text(value);
    return encode_text(column, value.text, text_hash, replaced);
  }
  // `cell` is of a string property.
  Scalar decode_text(std::size_t column, const Cell& cell) const {
    if (cell.is_null) return {};
    return Scalar::make_string(is_dictionary_code(cell.value)
                                   ? get_dictionary(column).get_text(cell.value)
                                   : get_cell_text(cell.value));
  }

  // Returns a cell with the same string or null, which must be released too.
  Cell share_text(std::size_t column, const Cell& cell);
  void release_text(std::size_t column, const Cell& cell) {
    if (cell.is_null || is_uuid_half(cell.value)) return;
    if (!is_dictionary_code(cell.value)) return free_text_cell(cell, arena_);
    dictionaries_[column].release_reference(cell.value);
  }
  // Prefetches what release_text writes.
  void prefetch_release(std::size_t column, const Cell& cell) const {
    if (!cell.is_null && is_dictionary_code(cell.value))
      dictionaries_[column].prefetch_entry(cell.value);
  }

  // The cells of `column` whose strings are in `range`, if comparing cells is exact.
  std::optional<CellRange> find_code_range(std::size_t column, const ValueRange& range) const;
  // Equal on all replicas, whatever their codes and addresses.
  std::uint64_t hash_text(std::size_t column, std::int64_t value, WorkBudget& budget) const {
    if (is_dictionary_code(value)) return get_dictionary(column).get_hash(value);
    if (is_uuid_half(value)) return static_cast<std::uint64_t>(value);
    charge_work(budget, 1 + compute_byte_cost(get_cell_text(value).size()));
    return hash_string(get_cell_text(value));
  }
  // False if no cell of any column has been an address.
  bool may_have_addresses() const { return may_have_addresses_; }

  StringDictionary& get_dictionary(std::size_t column) { return dictionaries_[column]; }
  const StringDictionary& get_dictionary(std::size_t column) const { return dictionaries_[column]; }

  // The cell of a property's string that a checkpoint has without a code.
  Cell load_uncoded_text(std::size_t column, std::string_view text);
  // Adds the references that were loaded into `other`.
  void merge_references(const TextCoder& other);
  // False if a loaded code has no string.
  bool is_complete() const {
    return std::ranges::all_of(dictionaries_, &StringDictionary::is_complete);
  }

 private:
  static Cell encode_non_text(const Scalar& value) {
    return value.is_null() ? Cell{} : Cell::make_value(encode_number(value));
  }
  Cell encode_text(std::size_t column, std::string_view text, std::uint64_t hash,
                   const Cell& replaced);
  Cell allocate_text(std::string_view text);

  Arena& arena_;
  const UndoLog& log_;
  IdHashKey hash_key_{};
  std::vector<StringDictionary> dictionaries_;  // Indexed by column.
  bool may_have_addresses_ = false;
};

}  // namespace epochgraph::graph_internal
