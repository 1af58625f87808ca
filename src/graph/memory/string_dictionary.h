// Assigns small integer codes to the short strings of one edge property. It counts the rows that
// have each code. Undo records are not counted: instead, a code keeps its string until the horizon
// has passed the release of its last reference. So one code means one string in all retained
// epochs. Codes differ between replicas. Threads: the const functions change nothing.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "graph/memory/arena.h"
#include "graph/memory/checksum.h"
#include "graph/memory/undo_log.h"

namespace epochgraph::graph_internal {

class StringDictionary {
 public:
  using Code = std::int64_t;
  static constexpr Code kNoCode = 0;
  static constexpr Code kMaxCode = 4095;
  static constexpr std::size_t kMaxTextBytes = 256;

  // Ownership: `log` outlives the dictionary.
  explicit StringDictionary(const UndoLog& log) : log_(&log) {}

  Code find_code(std::string_view text) const { return find_code(text, hash_string(text)); }
  // `hash` is the hash_string of the text in all of these.
  // The first and the second cache line that find_code reads. The second call reads the first.
  MemoryRange get_bucket_range(std::uint64_t hash) const {
    return buckets_.empty() ? MemoryRange() : MemoryRange{&get_bucket(hash), 1};
  }
  MemoryRange get_first_entry_range(std::uint64_t hash) const {
    if (buckets_.empty() || get_bucket(hash) == kNoCode) return {};
    return {&entries_[get_bucket(hash) - 1], 1};
  }
  void prefetch_entry(Code code) const { prefetch_bytes(entries_.data() + (code - 1), 1); }
  // Adds no reference. Returns kNoCode if `text` is too long or no code is available.
  Code find_or_add_code(std::string_view text, std::uint64_t hash);
  // True if find_or_add_code cannot have returned kNoCode for `text`.
  bool is_always_coded(std::string_view text) const {
    return !has_overflowed_ && text.size() <= kMaxTextBytes;
  }
  bool has_code(Code code) const {
    return code > kNoCode && code <= std::ssize(entries_) && entries_[code - 1].has_text;
  }
  // Valid until the next non-const call. Aborts the process if the string does not match its hash.
  std::string_view get_text(Code code) const {
    const Entry& entry = entries_[code - 1];
    if (entry.has_text && hash_string(entry.text) != entry.hash) [[unlikely]]
      abort_on_checksum_mismatch("a string dictionary");
    return entry.text;
  }
  // Equals hash_string(get_text(code)).
  std::uint64_t get_hash(Code code) const { return entries_[code - 1].hash; }

  void add_reference(Code code) { ++entries_[code - 1].reference_count; }
  void release_reference(Code code) {
    Entry& entry = entries_[code - 1];
    GRAPH_CHECK(entry.reference_count > 0, "dictionary code {} has no reference", code);
    --entry.reference_count;
    entry.release_position = log_->get_end();
  }

  // A checkpoint has the references first, and then the strings of their codes.
  // Requires 1 <= `code` <= kMaxCode.
  void load_references(Code code, std::uint64_t count) {
    if (code > std::ssize(entries_)) entries_.resize(code);
    entries_[code - 1].reference_count += count;
  }
  // Notes that a row has `text` without a code.
  void load_uncoded_text(std::string_view text) { has_overflowed_ |= text.size() <= kMaxTextBytes; }
  // Adds what the two functions above have loaded into `other`.
  void merge_references(const StringDictionary& other);
  // Returns false unless `code` has references and no string, and `text` is new and short.
  bool load_text(Code code, std::string_view text);
  // True if every code with references has a string.
  bool is_complete() const;

  // Becomes a copy of `lender` that assigns no code, and may release the references of `lender`.
  void borrow_codes(const StringDictionary& lender);
  // Moves the changes of the reference counts to `lender`, whose codes have not changed, and
  // becomes empty.
  void return_codes(StringDictionary& lender);

 private:
  struct alignas(64) Entry {
    std::string text;
    std::uint64_t hash = 0;
    std::uint64_t reference_count = 0;
    UndoPosition release_position = kBeforeAll;
    std::uint16_t next_code = kNoCode;  // In the same bucket.
    bool has_text = false;
  };

  bool is_reusable(const Entry& entry) const {
    return entry.reference_count == 0 && entry.release_position <= log_->get_start();
  }
  const std::uint16_t& get_bucket(std::uint64_t hash) const {
    return buckets_[hash & (buckets_.size() - 1)];
  }
  Code find_code(std::string_view text, std::uint64_t hash) const;
  // Returns a code without a string, or kNoCode.
  Code allocate_code();
  void assign_text(Code code, std::string_view text, std::uint64_t hash);
  void link_entry(Code code);
  void unlink_entry(Code code);

  const UndoLog* log_;
  std::vector<Entry> entries_;          // Indexed by code - 1.
  std::vector<std::uint16_t> buckets_;  // The first code of each; their number is a power of two.
  std::size_t reuse_index_ = 0;         // Where the cyclic search for a reusable entry continues.
  bool has_overflowed_ = false;
  bool is_borrowed_ = false;
};

}  // namespace epochgraph::graph_internal
