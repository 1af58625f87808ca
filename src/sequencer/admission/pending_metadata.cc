#include "sequencer/admission/pending_metadata.h"

namespace epochgraph {

Status PendingMetadata::check_condition(const std::optional<MetadataCondition>& condition) const {
  if (!condition) return {};
  std::optional<std::string_view> value;
  if (const auto pending = entries_.find(condition->key); pending != entries_.end()) {
    value = pending->second.value;
  } else if (const raft::SharedBytes* stored = state_.metadata.find_value(condition->key)) {
    value = stored->get_view();
  }
  if (value == condition->value) return {};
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
