#include "sequencer/admission/pending_metadata.h"

namespace epochgraph {

std::optional<std::string_view> PendingMetadata::find_value(std::string_view key) const {
  if (const auto pending = entries_.find(key); pending != entries_.end()) {
    return pending->second.value;
  }
  const raft::SharedBytes* stored = state_.metadata.find_value(key);
  return stored == nullptr ? std::nullopt : std::optional(stored->get_view());
}

std::optional<std::string> PendingMetadata::find_key_with_prefix(
    std::string_view prefix, absl::FunctionRef<bool(std::string_view)> is_match) const {
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.value && is_match(*entry->second.value)) return entry->first;
  }
  std::optional<std::string> found;
  state_.metadata.visit_entries_from(prefix, [&](const std::string& key, const raft::SharedBytes&) {
    if (!key.starts_with(prefix)) return false;
    if (const auto value = find_value(key); value && is_match(*value)) found = key;
    return !found;
  });
  return found;
}

Status PendingMetadata::check_condition(const std::optional<MetadataCondition>& condition) const {
  if (!condition || find_value(condition->key) == condition->value) return {};
  return make_error(ErrorCode::kSequenceConflict, "metadata key '{}' has changed", condition->key);
}

void PendingMetadata::admit_updates(const std::vector<MetadataUpdate>& updates) {
  for (const MetadataUpdate& update : updates) {
    Entry& entry = entries_[update.key];
    entry.value = update.value;
    ++entry.uncommitted_count;
  }
}

void PendingMetadata::handle_commit(const std::vector<MetadataUpdate>& updates) {
  for (const MetadataUpdate& update : updates) {
    const auto entry = entries_.find(update.key);
    if (entry != entries_.end() && --entry->second.uncommitted_count == 0) entries_.erase(entry);
  }
}

}  // namespace epochgraph
