#include "graph/memory/string_dictionary.h"

#include <algorithm>
#include <bit>

namespace epochgraph::graph_internal {
namespace {

// Bounds the cost of a new string if every entry is in use.
constexpr std::size_t kReuseProbeCount = 4;
constexpr std::size_t kMinBucketsPerEntry = 4;
constexpr std::uint64_t kBorrowedReferenceCount = std::uint64_t{1} << 62;

}  // namespace

StringDictionary::Code StringDictionary::find_code(std::string_view text,
                                                   std::uint64_t hash) const {
  if (buckets_.empty()) return kNoCode;
  Code code = get_bucket(hash);
  for (; code != kNoCode; code = entries_[code - 1].next_code) {
    const Entry& entry = entries_[code - 1];
    // An equal text is intact. For any other, get_text verifies the hash.
    if (entry.hash == hash && (entry.text == text || get_text(code) == text)) break;
  }
  return code;
}

StringDictionary::Code StringDictionary::find_or_add_code(std::string_view text,
                                                          std::uint64_t hash) {
  if (text.size() > kMaxTextBytes) return kNoCode;
  if (const Code code = find_code(text, hash); code != kNoCode) return code;
  const Code code = allocate_code();
  if (code == kNoCode) {
    has_overflowed_ = true;
  } else {
    assign_text(code, text, hash);
  }
  return code;
}

StringDictionary::Code StringDictionary::allocate_code() {
  if (is_borrowed_) return kNoCode;
  for (std::size_t count = std::min(kReuseProbeCount, entries_.size()); count > 0; --count) {
    if (reuse_index_ == entries_.size()) reuse_index_ = 0;
    const Entry& entry = entries_[reuse_index_++];
    if (!is_reusable(entry)) continue;
    const auto code = static_cast<Code>(reuse_index_);
    if (entry.has_text) unlink_entry(code);
    return code;
  }
  if (std::ssize(entries_) == kMaxCode) return kNoCode;
  entries_.emplace_back();
  return std::ssize(entries_);
}

void StringDictionary::assign_text(Code code, std::string_view text, std::uint64_t hash) {
  if (buckets_.size() < kMinBucketsPerEntry * entries_.size()) {
    buckets_.assign(std::bit_ceil(kMinBucketsPerEntry * entries_.size()), kNoCode);
    for (Code linked = 1; linked <= std::ssize(entries_); ++linked) {
      if (has_code(linked)) link_entry(linked);
    }
  }
  entries_[code - 1].text = text;
  entries_[code - 1].hash = hash;
  link_entry(code);
}

void StringDictionary::link_entry(Code code) {
  Entry& entry = entries_[code - 1];
  std::uint16_t& first_code = buckets_[entry.hash & (buckets_.size() - 1)];
  entry.next_code = first_code;
  entry.has_text = true;
  first_code = static_cast<std::uint16_t>(code);
}

void StringDictionary::unlink_entry(Code code) {
  Entry& entry = entries_[code - 1];
  std::uint16_t* link = &buckets_[entry.hash & (buckets_.size() - 1)];
  while (*link != code) link = &entries_[*link - 1].next_code;
  *link = entry.next_code;
  entry.has_text = false;
}

void StringDictionary::merge_references(const StringDictionary& other) {
  for (Code code = 1; code <= std::ssize(other.entries_); ++code)
    load_references(code, other.entries_[code - 1].reference_count);
  has_overflowed_ |= other.has_overflowed_;
}

bool StringDictionary::load_text(Code code, std::string_view text) {
  const bool is_valid = code > kNoCode && code <= std::ssize(entries_) && !has_code(code) &&
                        entries_[code - 1].reference_count > 0 && text.size() <= kMaxTextBytes &&
                        find_code(text) == kNoCode;
  if (is_valid) assign_text(code, text, hash_string(text));
  return is_valid;
}

void StringDictionary::borrow_codes(const StringDictionary& lender) {
  entries_ = lender.entries_;
  buckets_ = lender.buckets_;
  for (Entry& entry : entries_) entry.reference_count = kBorrowedReferenceCount;
  is_borrowed_ = true;
}

void StringDictionary::return_codes(StringDictionary& lender) {
  for (Entry& entry : entries_) entry.reference_count -= kBorrowedReferenceCount;
  lender.merge_references(*this);
  *this = StringDictionary(*log_);
}

bool StringDictionary::is_complete() const {
  return std::ranges::all_of(
      entries_, [](const Entry& entry) { return entry.has_text || entry.reference_count == 0; });
}

}  // namespace epochgraph::graph_internal
