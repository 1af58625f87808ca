// A gateway's copy of the sequencers' replicated key-value metadata.
#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>

#include "rpc/gateway_messages.h"

namespace epochgraph {

class MetadataTable {
 public:
  void apply_update(MetadataUpdate update) {
    if (const auto node = entries_.extract(update.key))
      byte_count_ -= node.key().size() + node.mapped().size();
    if (!update.value) return;
    byte_count_ += update.key.size() + update.value->size();
    entries_.emplace(std::move(update.key), *std::move(update.value));
  }

  // Results are valid until the next update.
  std::optional<std::string_view> find_value(std::string_view key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? std::nullopt : std::optional<std::string_view>(entry->second);
  }
  // The entries whose ASCII keys start with `prefix`, in key order. `after` is empty, or starts
  // with `prefix` and excludes the keys up to it.
  auto find_entries(std::string_view prefix, std::string_view after = {}) const {
    return std::ranges::subrange(
        after < prefix ? entries_.lower_bound(prefix) : entries_.upper_bound(after),
        entries_.lower_bound(std::string(prefix) + '\x7f'));
  }
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  std::map<std::string, std::string, std::less<>> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph
