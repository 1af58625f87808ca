#include "tools/backup/id_text_table.h"

#include <cstring>

#include "base/hash.h"

namespace epochgraph {
namespace {

// The text follows it.
struct [[gnu::packed]] EntryHeader {
  std::uint64_t key_low;
  std::uint32_t key_high;
  std::uint16_t label;
  std::uint32_t text_size;

  NodeKey get_key() const { return {key_low, key_high, LabelId(label)}; }
};

EntryHeader read_header(const char* entry) {
  EntryHeader header{};
  std::memcpy(&header, entry, sizeof(header));
  return header;
}

}  // namespace

IdTextTable::IdTextTable(std::uint64_t max_entry_count)
    : slots_(max_entry_count + max_entry_count / 2 + 1) {}

void IdTextTable::append_entry(const NodeKey& key, std::string_view text, std::string& entries) {
  const EntryHeader header{key.low, key.high, key.label.value,
                           static_cast<std::uint32_t>(text.size())};
  entries.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(text);
}

std::size_t IdTextTable::compute_first_slot(const NodeKey& key) const {
  return mix_bits(key.low + key.label.value) % slots_.size();
}

void IdTextTable::insert_entries(std::string entries) {
  entries.shrink_to_fit();
  std::unique_lock lock(mutex_);
  std::string_view remaining = buffers_.emplace_back(std::move(entries));
  lock.unlock();
  while (!remaining.empty()) {
    const EntryHeader header = read_header(remaining.data());
    for (std::size_t slot = compute_first_slot(header.get_key());;
         slot = (slot + 1) % slots_.size()) {
      const char* expected = nullptr;
      if (slots_[slot].compare_exchange_strong(expected, remaining.data())) break;
    }
    remaining.remove_prefix(sizeof(header) + header.text_size);
  }
}

std::optional<std::string_view> IdTextTable::find_text(const NodeKey& key) const {
  for (std::size_t slot = compute_first_slot(key); const char* entry = slots_[slot];
       slot = (slot + 1) % slots_.size()) {
    const EntryHeader header = read_header(entry);
    if (header.get_key() == key) return std::string_view(entry + sizeof(header), header.text_size);
  }
  return std::nullopt;
}

}  // namespace epochgraph
