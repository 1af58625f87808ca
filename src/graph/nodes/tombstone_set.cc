#include "graph/nodes/tombstone_set.h"

namespace epochgraph::graph_internal {

void TombstoneSet::Filter::add_key(const NodeKey& key) {
  labels[key.label.value] = true;
  keys[get_filter_index(key.low)] = true;
}

UndoPosition TombstoneSet::Generation::find_tombstone(const NodeKey& key,
                                                      UndoPosition begin) const {
  const auto found = tombstones.lower_bound({key, begin});
  return found != tombstones.end() && found->first == key ? found->second : kNever;
}

void TombstoneSet::add_tombstone(const NodeKey& key, UndoPosition position) {
  pending_.tombstones.emplace(key, position);
  pending_.sequence.push_back({key, position});
  for (std::unique_ptr<Filter>* filter : {&filter_, &pending_filter_}) {
    if (*filter == nullptr) *filter = std::make_unique<Filter>();
    (*filter)->add_key(key);
  }
}

const Tombstone* TombstoneSet::find_next(UndoPosition begin) const {
  for (const Generation* generation : {&swept_, &pending_}) {
    const std::vector<Tombstone>& sequence = generation->sequence;
    if (!sequence.empty() && sequence.back().position >= begin)
      return &*std::ranges::lower_bound(sequence, begin, {}, &Tombstone::position);
  }
  return nullptr;
}

void TombstoneSet::record_write(const ListId& list, const EdgeKey& key, UndoPosition position) {
  const NodeKey neighbor = key.get_neighbor(list.key.neighbor_label);
  if (!has_label(neighbor.label) || !filter_->keys[get_filter_index(neighbor.low)]) return;
  for (Generation* generation : {&pending_, &swept_}) {
    if (generation->find_tombstone(neighbor, kBeforeAll) == kNever) continue;
    generation->writes[{list, key}] = position;
    return;
  }
}

void TombstoneSet::begin_sweep() {
  swept_ = std::exchange(pending_, {});
  pending_filter_.reset();
}

void TombstoneSet::finish_sweep() {
  swept_ = {};
  filter_ = pending_filter_ != nullptr ? std::make_unique<Filter>(*pending_filter_) : nullptr;
}

UndoPosition TombstoneSet::find_tombstone(const NodeKey& key, UndoPosition begin) const {
  const UndoPosition position = swept_.find_tombstone(key, begin);
  return position != kNever ? position : pending_.find_tombstone(key, begin);
}

UndoPosition TombstoneSet::search_death(const ListId& list, const EdgeKey& key) const {
  const NodeKey neighbor = key.get_neighbor(list.key.neighbor_label);
  const UndoPosition first_tombstone = find_tombstone(neighbor, kBeforeAll);
  if (first_tombstone == kNever) return kNever;
  for (const Generation* generation : {&pending_, &swept_}) {
    const auto write = generation->writes.find({list, key});
    if (write != generation->writes.end()) return find_tombstone(neighbor, write->second);
  }
  return first_tombstone;
}

}  // namespace epochgraph::graph_internal
