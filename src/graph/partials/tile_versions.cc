#include "graph/partials/tile_versions.h"

namespace epochgraph::graph_internal {
namespace {

// Hundreds of versions with small aggregates: one for each epoch that is still being read.
constexpr std::size_t kMaxBytes = 256 << 10;

std::size_t measure_version(const TileVersion& version) {
  return 2 * sizeof(TileVersions::Entry) +
         (version.aggregate ? version.aggregate->measure_bytes() : 0);
}

}  // namespace

auto TileVersions::find_neighbors(const TileVersionId& id) const -> std::array<const Entry*, 2> {
  const auto select_entry = [&](const Entry& entry) {
    return entry.first.begin_key == id.begin_key && entry.first.end_key == id.end_key ? &entry
                                                                                      : nullptr;
  };
  const auto next = versions_.lower_bound(id);
  return {next != versions_.begin() ? select_entry(*std::prev(next)) : nullptr,
          next != versions_.end() ? select_entry(*next) : nullptr};
}

void TileVersions::add_version(const TileVersionId& id, TileVersion version) {
  const auto [entry, is_new] = versions_.try_emplace(id);
  if (is_new) {
    ids_.push_back(id);
  } else {
    byte_count_ -= measure_version(entry->second);
  }
  entry->second = std::move(version);
  byte_count_ += measure_version(entry->second);
  while (byte_count_ > kMaxBytes) remove_first_version();
}

void TileVersions::trim_versions(UndoPosition position) {
  while (!ids_.empty() && ids_.front().position < position) remove_first_version();
}

void TileVersions::remove_first_version() {
  byte_count_ -= measure_version(versions_.extract(ids_.front()).mapped());
  ids_.pop_front();
}

}  // namespace epochgraph::graph_internal
