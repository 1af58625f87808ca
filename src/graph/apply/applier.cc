#include "graph/apply/applier.h"

#include "base/defect.h"
#include "model/edge_copy.h"
#include "model/edge_expiry.h"
#include "model/keyed_delete.h"

namespace epochgraph::graph_internal {
namespace {

constexpr WorkBudget kRecordCost = 50;
// Of a node delete in the partitions that only record it.
constexpr WorkBudget kTombstoneCost = 5;
// An update decodes and encodes the numbers and inline strings of its whole node or row.
constexpr std::size_t kPropertyListBytesPerUnit = 8;
constexpr std::uint64_t kMinCountedRowCount = 4096;
constexpr int kSampleBits = 4;
// About 10 microseconds. Each admission of readers waits until they leave.
constexpr std::size_t kRecordsPerAdmission = 5;

// Deletes the edges of the types that store.catalog drops, and those that have expired under
// `previous` at `timestamp` but might not under the new TTL.
void add_range_tombstones(Store& store, const Catalog& previous, TimestampMs timestamp) {
  for (EdgeTypeId id; id.value < previous.schema.edge_types.size(); ++id) {
    const EdgeTypeDefinition& before = previous.schema.get_edge_type(id);
    const EdgeTypeDefinition& after = store.catalog->schema.get_edge_type(id);
    std::optional<CellFilter> live_filter;
    if (may_extend_lifetimes(before, after))
      live_filter = store.make_ttl_filter(id, previous, timestamp);
    if (after.is_dropped && !before.is_dropped) live_filter = CellFilter{};
    if (live_filter)
      store.tombstones.ranges.add_tombstone(id, *live_filter, store.log.advance_clock());
  }
}

// True for a node delete whose decoding costs no more than kTombstoneCost covers.
bool is_short_delete(std::string_view bytes) {
  constexpr std::size_t kMaxBytes = 24;
  return is_keyed_delete(bytes) ||
         (bytes.size() <= kMaxBytes && peek_operation(bytes) == Operation::kDeleteNode);
}

[[gnu::always_inline]] inline NodeKey decode_delete(std::string_view bytes, Epoch epoch) {
  const std::optional<NodeKey> key = decode_keyed_delete(bytes);
  GRAPH_CHECK(key.has_value(), "malformed node delete in epoch {}", epoch);
  return *key;
}

// Calls `visitor(index, dictionary)` for each string update of the edge `record`.
template <typename Visitor>
void visit_strings(const Store& store, const Record& record, Visitor visitor) {
  const RowLayout& layout = store.layouts[record.edge_type.value];
  const std::span<const PropertyUpdate> updates = record.properties;
  for (std::size_t index = 0; index < updates.size(); ++index) {
    if (updates[index].value.type == ScalarType::kString)
      visitor(index, layout.text_coder->get_dictionary(layout.get_column(updates[index].property)));
  }
}

}  // namespace

void Applier::begin_epoch(Epoch epoch, TimestampMs timestamp, CatalogPtr catalog,
                          std::string_view records, std::string_view replicated_records) {
  const EpochState& applied = store_.epochs.back();
  GRAPH_CHECK(!next_, "epoch {} begins before epoch {} is applied", epoch, next_->epoch);
  GRAPH_CHECK(epoch > applied.epoch && timestamp >= applied.timestamp,
              "epoch {} with timestamp {} follows epoch {} with timestamp {}", epoch, timestamp,
              applied.epoch, applied.timestamp);
  const bool has_new_catalog = catalog != nullptr && catalog != store_.catalog;
  if (has_new_catalog) {
    // Except for the end of a merge, only an epoch that deletes a node undoes its split. Deleting
    // it at the start too changes no result, and leaves no live row in the old placement.
    for (const SplitNode& node : store_.catalog->split_nodes) {
      if (node.cutover_epoch == Epoch() || catalog->find_split_node(node.key) != nullptr) continue;
      if (node.key == store_.catalog->merging_node) continue;
      node_writer_.delete_node(node.key);
      node_activities_.erase(node.key);
    }
    store_.adopt_catalog(std::move(catalog));
    add_range_tombstones(store_, *applied.catalog, timestamp);
    store_.request_sweep();
    const std::optional<NodeKey>& hub = store_.catalog->merging_node;
    if (hub && hub != applied.catalog->merging_node && store_.is_owner(*hub))
      stale_row_remover_.emplace(store_, *hub);
  }
  next_ = EpochState{epoch, timestamp, store_.catalog,
                     applied.digest.start_next_epoch(applied.timestamp, timestamp)};
  records_ = ByteReader(records);
  store_.replicated.begin_epoch(
      store_.epochs.front().epoch, applied.epoch,
      {epoch, store_.catalog, ByteReader(replicated_records.empty() ? records : replicated_records),
       timestamp});
  suppressions_.begin_epoch(applied.epoch, {timestamp, store_.catalog->confirmed_gap_ms});
  if (catalog_ != store_.catalog) read_schema();
}

void Applier::read_schema() {
  catalog_ = store_.catalog;
  const Schema& schema = catalog_->schema;
  for (std::size_t label = 0; label < schema.labels.size(); ++label)
    merged_labels_[label] = needs_merger(schema.labels[label].properties);
  for (std::size_t type = 0; type < schema.edge_types.size(); ++type) {
    merged_types_[type] = needs_merger(schema.edge_types[type].properties);
    dropped_types_[type] = schema.edge_types[type].is_dropped;
    // The type's first wide id must not change the order of an epoch that is being scanned.
    if (has_dropped_time(schema.edge_types[type]) && !store_.edge_ids[type].may_have_timed_keys())
      store_.edge_orders.skip_purge(EdgeTypeId(static_cast<std::uint16_t>(type)));
  }
}

std::size_t Applier::count_step_record_bytes(WorkBudget budget) const {
  std::size_t byte_count = 0;
  for (ByteReader reader = records_; next_ && budget > 0 && !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    byte_count += bytes.size();
    budget -=
        is_short_delete(bytes) ? kTombstoneCost : kRecordCost + 2 * compute_byte_cost(bytes.size());
  }
  return byte_count;
}

bool Applier::apply_step(WorkBudget budget, SharedLatch* latch) {
  if (!next_) return true;
  // The partitions of one thread share it, so that it stays in the cache.
  thread_local std::array<DecodedRecord, kGroupSize> group_storage;
  const std::span decoded_records(group_storage);
  if (!store_.replicated.apply_step(budget)) return false;
  if (stale_row_remover_ && !stale_row_remover_->run_step(budget)) return false;
  stale_row_remover_.reset();
  budget_ = std::max<WorkBudget>(budget, 1);
  std::size_t applied_count = 0;
  PrefetchBatch batch;
  while (budget_ > 0 && !records_.is_at_end()) {
    if (const std::size_t delete_count = apply_delete_run(decoded_records[0].record);
        delete_count > 0) {
      applied_count += delete_count;
      if (latch != nullptr) latch->admit_readers();
      continue;
    }
    std::size_t count = 0;
    // A third of the time. It writes only this object and the update counts of hubs.
    const auto prepare_group = [&] {
      while (count < kGroupSize && budget_ > 0 && !records_.is_at_end())
        decode_next_record(decoded_records[count++], batch);
      prefetch_group(decoded_records.first(count), batch);
    };
    latch != nullptr ? latch->run_beside_readers(prepare_group) : prepare_group();
    apply_group(decoded_records.first(count), latch);
    applied_count += count;
  }
  record_count_ += applied_count;
  if (!records_.is_at_end()) return false;
  if (applied_count > 0) store_.request_sweep();
  next_->end = store_.log.get_end();
  store_.epochs.push_back(*std::exchange(next_, std::nullopt));
  return true;
}

// Every partition gets every delete, and all but one only add a tombstone.
std::size_t Applier::apply_delete_run(Record& scratch) {
  if (!is_short_delete(ByteReader(records_).read_string())) return 0;
  std::array<NodeKey, kMaxDeleteRunLength> keys;
  std::array<const NodeKey*, kGroupSize> owned_keys;
  std::size_t count = 0;
  std::size_t owned_count = 0;
  for (ByteReader reader = records_;
       count < keys.size() && owned_count < owned_keys.size() && budget_ > 0 && !reader.is_at_end();
       records_ = reader) {
    const std::string_view bytes = reader.read_string();
    if (!is_short_delete(bytes)) break;
    NodeKey& key = keys[count];
    if (is_keyed_delete(bytes)) {
      key = decode_delete(bytes, next_->epoch);
    } else {
      GRAPH_CHECK(decode_record(bytes, scratch), "malformed record in epoch {}", next_->epoch);
      if (is_suppression(scratch)) break;
      key = store_.catalog->make_key(scratch.node.label, scratch.node.id);
    }
    ++count;
    const bool is_owned = store_.is_owner(key);
    if (is_owned) owned_keys[owned_count++] = &key;
    charge_work(budget_, is_owned ? kRecordCost : kTombstoneCost);
  }
  // The page walks of adjacent prefetches overlap.
  for (const NodeKey& key : std::span(keys).first(count)) {
    __builtin_prefetch(store_.tombstones.get_filter_range(key).address);
    __builtin_prefetch(store_.tombstones.get_insertion_range(key).address);
  }
  for (const auto get_range : {&NodeTable::get_slot_range, &NodeTable::get_record_range}) {
    for (const NodeKey* key : std::span(owned_keys).first(owned_count))
      prefetch_range((store_.get_table(NodeRole::kOwned, key->label).*get_range)(*key));
  }
  for (const NodeKey& key : std::span(keys).first(count)) apply_node_delete(key);
  return count;
}

void Applier::apply_node_delete(const NodeKey& key) {
  const bool was_live = node_writer_.delete_node(key);
  add_to_digest(key.get_hash() + (was_live ? 1 : 0));
  if (was_live) node_activities_.erase(key);
}

inline bool Applier::suppress_upsert(DecodedRecord& decoded) {
  Record& record = decoded.record;
  const bool is_edge = record.is_edge_operation();
  const bool is_from_suppressed = suppressions_.is_suppressed(record.node);
  const bool is_to_suppressed = is_edge && suppressions_.is_suppressed(record.target);
  if (!is_from_suppressed && !is_to_suppressed) [[likely]]
    return false;
  const Catalog& catalog = *store_.catalog;
  const NodeKey from = decoded.node;
  record.operation = Operation::kNoop;
  if (!is_edge) {
    suppressed_count_ += store_.is_owner(from) ? 1 : 0;
    return true;
  }
  const NodeKey to = catalog.make_key(record.target.label, record.target.id);
  suppressed_count_ += store_.is_placed_here(catalog, from, to) ? 1 : 0;
  // Before the delete, the edge would have created its other endpoint too.
  decoded.node = is_from_suppressed ? to : from;
  if (is_from_suppressed != is_to_suppressed && !record.is_conditional &&
      is_applied_here(decoded.node)) {
    decoded.created_endpoint = is_from_suppressed ? &record.target : &record.node;
  }
  return true;
}

void Applier::decode_next_record(DecodedRecord& decoded, PrefetchBatch& batch) {
  const Record& record = decoded.record;
  const std::string_view bytes = records_.read_string();
  charge_work(budget_, kRecordCost + 2 * compute_byte_cost(bytes.size()));  // Copied and hashed.
  decoded.half_count = 0;
  decoded.created_endpoint = nullptr;
  decoded.target_count = 0;
  if (!decoded.text_hashes.empty()) decoded.text_hashes.resize(0);
  const auto add_target = [&](NodeRole role, const NodeKey& key) -> PrefetchTarget& {
    PrefetchTarget& target = decoded.targets[decoded.target_count++];
    target.start_lookup(store_.get_table(role, key.label), key, batch);
    return target;
  };
  const auto add_node_targets = [&] {
    const NodeKey& key = decoded.node;
    if (record.operation == Operation::kDeleteNode) {
      batch.add_range(store_.tombstones.get_filter_range(key));
      batch.add_range(store_.tombstones.get_insertion_range(key));
    }
    if (store_.is_owner(key)) add_target(NodeRole::kOwned, key);
  };
  if (is_keyed_delete(bytes)) {
    decoded.record.operation = Operation::kDeleteNode;
    decoded.node = decode_delete(bytes, next_->epoch);
    return add_node_targets();
  }
  const std::optional<EdgeCopyHeader> copy =
      is_edge_copy(bytes) ? decode_edge_copy(bytes, decoded.record) : std::nullopt;
  GRAPH_CHECK(copy || decode_record(bytes, decoded.record), "malformed record in epoch {}",
              next_->epoch);
  decoded.replaces_edge = copy && copy->kind == EdgeCopyKind::kReplace;
  if (record.operation == Operation::kNoop) return;
  const Catalog& catalog = *store_.catalog;
  const NodeKey from = decoded.node =
      copy ? copy->from : catalog.make_key(record.node.label, record.node.id);
  if (!copy && is_upsert(record.operation) && suppress_upsert(decoded)) return;
  if (!record.is_edge_operation()) {
    if (record.operation == Operation::kDeleteNode && is_suppression(record))
      suppressions_.add_node(record.node);
    return add_node_targets();
  }
  const NodeKey to = copy ? copy->to : catalog.make_key(record.target.label, record.target.id);
  const std::int64_t edge_id = encode_edge_id(record.edge_id, catalog);
  const bool has_splits = !catalog.split_nodes.empty();
  const bool is_removal = record.operation == Operation::kDeleteEdge;
  const auto add_half = [&](const NodeKey& node, EdgeDirection direction, const NodeKey& neighbor) {
    if (has_splits && !store_.is_maintained_here(node, neighbor)) {
      if (record.operation != Operation::kUpsertEdge || record.is_conditional) return;
      decoded.node = node;
      decoded.created_endpoint =
          direction == EdgeDirection::kOutgoing ? &record.node : &record.target;
      return;
    }
    // Field by field: the copy of a temporary would load what several narrow stores have written.
    HalfEdge& half = decoded.halves[decoded.half_count++];
    half.node = node;
    half.neighbor = neighbor;
    half.list = {record.edge_type, direction, neighbor.label};
    half.key = EdgeKey::make_key(edge_id, neighbor);
    half.is_mirrored = has_splits && shard_.count == 1 && store_.hubs.has_fragment(neighbor);
    batch.add_range(store_.tombstones.get_filter_range(neighbor));
    const RowLayout& layout = store_.layouts[record.edge_type.value];
    add_target(NodeRole::kOwned, node)
        .select_edge({record.edge_type, direction, neighbor.label},
                     add_record_time(EdgeKey::make_key(edge_id, neighbor), record, layout),
                     is_removal);
    if (!half.is_mirrored) return;
    add_target(NodeRole::kFragment, neighbor)
        .select_edge(get_opposite_list(node, half.list),
                     add_record_time(EdgeKey::make_key(edge_id, node), record, layout), is_removal);
  };
  if (is_half_applied_here(from, to)) add_half(from, EdgeDirection::kOutgoing, to);
  if (is_half_applied_here(to, from)) add_half(to, EdgeDirection::kIncoming, from);
  hash_strings(decoded, batch);
  if (has_splits && store_.is_placed_here(catalog, from, to)) {
    store_.hubs.count_update(from);
    store_.hubs.count_update(to);
  }
}

void Applier::hash_strings(DecodedRecord& decoded, PrefetchBatch& batch) const {
  const std::span<const PropertyUpdate> updates = decoded.record.properties;
  visit_strings(store_, decoded.record, [&](std::size_t index, const StringDictionary& dictionary) {
    if (decoded.text_hashes.empty()) decoded.text_hashes.resize(updates.size());
    decoded.text_hashes[index] = hash_string(updates[index].value.text);
    batch.add_range(dictionary.get_bucket_range(decoded.text_hashes[index]));
  });
}

void Applier::prefetch_group(std::span<DecodedRecord> group, PrefetchBatch& batch) const {
  batch.issue_prefetches();
  std::array<PrefetchTarget*, kGroupSize * DecodedRecord::kMaxTargetCount> targets;
  std::size_t target_count = 0;
  for (DecodedRecord& decoded : group) {
    for (PrefetchTarget& target : std::span(decoded.targets).first(decoded.target_count))
      targets[target_count++] = &target;
  }
  for (int round = 0; target_count > 0; ++round) {
    for (PrefetchTarget* target : std::span(targets).first(std::exchange(target_count, 0))) {
      targets[target_count] = target;
      target_count += target->advance_lookup(batch) ? 1 : 0;
    }
    for (const DecodedRecord& decoded : group.first(round == 0 ? group.size() : 0)) {
      if (decoded.text_hashes.empty()) continue;
      visit_strings(store_, decoded.record,
                    [&](std::size_t index, const StringDictionary& dictionary) {
                      batch.add_range(dictionary.get_first_entry_range(decoded.text_hashes[index]));
                    });
    }
    batch.issue_prefetches();
  }
}

// The blocks of a record are prefetched while the last but one before it is applied.
void Applier::apply_group(std::span<const DecodedRecord> group, SharedLatch* latch) {
  constexpr std::size_t kDistance = 2;
  PrefetchQueue& queue = thread_prefetch_queue;
  for (std::size_t index = 0; index < group.size() + kDistance; ++index) {
    queue.issue_all_chunks();
    if (index < group.size()) {
      for (const PrefetchTarget& target :
           std::span(group[index].targets).first(group[index].target_count))
        target.queue_blocks(queue);
    }
    if (index < kDistance) continue;
    apply_record(group[index - kDistance]);
    const std::size_t count = index - kDistance + 1;
    if (latch != nullptr && count % kRecordsPerAdmission == 0 && count < group.size())
      latch->admit_readers();
  }
}

void Applier::apply_record(const DecodedRecord& decoded) {
  const Record& record = decoded.record;
  if (record.operation == Operation::kDeleteNode) {
    apply_node_delete(decoded.node);
  } else if (record.operation == Operation::kUpsertNode && store_.is_owner(decoded.node)) {
    upsert_owned_node(record, decoded.node);
  } else if (decoded.created_endpoint != nullptr) {
    ensure_owned_node(decoded.node, decoded.created_endpoint->id);
  }
  for (const HalfEdge& half : std::span(decoded.halves).first(decoded.half_count)) {
    add_to_digest(half.node.get_hash() + AdjacencyList::pack_key(half.list));
    if (record.operation == Operation::kUpsertEdge) {
      upsert_half(decoded, half);
    } else if (half.list.direction == EdgeDirection::kOutgoing ||
               !is_defect_injected(Defect::kSkipReverseEdgeDelete)) {
      delete_half(half);
    }
  }
}

NodeRecord* Applier::ensure_owned_node(const NodeKey& key, const Scalar& id) {
  if (NodeRecord* node = store_.find_live_node(NodeRole::kOwned, key)) return node;
  add_to_digest(key.get_hash());
  return store_.create_node(NodeRole::kOwned, key, id.text);
}

void Applier::upsert_owned_node(const Record& record, const NodeKey& key) {
  if (record.is_conditional && store_.find_live_node(NodeRole::kOwned, key) == nullptr) return;
  NodeRecord* node = ensure_owned_node(key, record.node.id);
  if (record.properties.empty()) return;
  std::span<const PropertyUpdate> updates = record.properties;
  if (merged_labels_[key.label.value]) {
    updates = merger_.resolve_updates(
        catalog_->schema.get_label(key.label).properties, updates,
        [&](PropertyId property) { return node->get_latest_property(property); });
  }
  if (updates.empty()) return;
  node_writer_.merge_properties(node, updates);
  const std::size_t stored_size = node->get_properties().size();
  charge_work(budget_, static_cast<WorkBudget>(stored_size / kPropertyListBytesPerUnit));
  add_to_digest(key.get_hash());
  add_to_digest(updates);
}

void Applier::upsert_half(const DecodedRecord& decoded, const HalfEdge& half) {
  const Record& record = decoded.record;
  if (decoded.replaces_edge) delete_half(half);
  if (record.is_conditional && !is_half_live(half)) return;
  const bool is_outgoing = half.list.direction == EdgeDirection::kOutgoing;
  NodeRecord* node = ensure_owned_node(half.node, is_outgoing ? record.node.id : record.target.id);
  // The event was validated before the drop, so it has the effect that it would have had then.
  if (dropped_types_[record.edge_type.value]) return;
  PropertyMerger* merger =
      merged_types_[record.edge_type.value] && !decoded.replaces_edge ? &merger_ : nullptr;
  AdjacencyList& list = store_.ensure_list(NodeRole::kOwned, node, half.list);
  const bool was_live = edge_writer_.merge_row(*node, list, half.key, record, next_->timestamp,
                                               merger, decoded.text_hashes);
  add_to_digest(was_live ? 1 : 0);
  count_update(*node, list);
  const RowSpan row = edge_writer_.get_merged_row();
  add_row_to_digest(row, record.edge_type, merger != nullptr);
  const RowLayout& layout = store_.layouts[record.edge_type.value];
  if (!layout.text_columns.empty()) add_to_digest(record.properties, decoded.text_hashes);
  if (layout.ttl) {
    const CellFilter filter = layout.make_ttl_filter(next_->timestamp);
    expired_half_count_ += filter.accepts_cell(row[filter.column]) ? 0 : 1;
  }
  charge_work(budget_, static_cast<WorkBudget>(row.size() - kLeadingColumnCount));
  if (half.is_mirrored) edge_writer_.mirror_row(half.node, half.list, row);
}

bool Applier::is_half_live(const HalfEdge& half) {
  NodeRecord* node = store_.find_live_node(NodeRole::kOwned, half.node);
  AdjacencyList* list = node != nullptr ? node->find_list(half.list) : nullptr;
  return list != nullptr && edge_writer_.has_live_row(*node, *list, half.key, next_->timestamp);
}

void Applier::delete_half(const HalfEdge& half) {
  NodeRecord* node = store_.find_live_node(NodeRole::kOwned, half.node);
  AdjacencyList* list = node != nullptr ? node->find_list(half.list) : nullptr;
  if (list == nullptr) return;
  if (edge_writer_.delete_row(*node, *list, half.key, next_->timestamp)) {
    add_to_digest(half.neighbor.get_hash() + static_cast<std::uint64_t>(half.key.id));
  }
  count_update(*node, *list);
  if (half.is_mirrored) edge_writer_.delete_mirrored_row(half.node, half.list, half.key);
}

void Applier::count_update(const NodeRecord& node, const AdjacencyList& list) {
  const bool is_sampled = list.row_count < kMinCountedRowCount;
  if (is_sampled && next_->digest.value >> (64 - kSampleBits) != 0) return;  // It is pseudo-random.
  const std::uint64_t weight = is_sampled ? 1 << kSampleBits : 1;
  NodeActivity& activity = node_activities_[node.key];
  activity.update_count += weight;
  total_update_count_ += weight;
  activity.degree = 0;
  for (const AdjacencyList& counted : node.get_lists()) activity.degree += counted.row_count;
  if (activity.update_count == weight) activity.first_degree = activity.degree;
}

std::vector<HubCandidate> Applier::take_hub_candidates() {
  const auto total_count = static_cast<double>(std::exchange(total_update_count_, 0));
  std::vector<HubCandidate> candidates;
  candidates.reserve(node_activities_.size());
  for (const auto& [key, activity] : std::exchange(node_activities_, {})) {
    if (store_.catalog->find_split_node(key) != nullptr) continue;
    candidates.push_back({key, activity.degree, activity.update_count,
                          static_cast<double>(activity.update_count) / total_count,
                          activity.degree - std::min(activity.degree, activity.first_degree)});
  }
  return candidates;
}

void Applier::add_to_digest(std::uint64_t value) { next_->digest.add_value(value); }

void Applier::add_to_digest(std::span<const PropertyUpdate> updates,
                            std::span<const std::uint64_t> text_hashes) {
  RecordDigest digest = next_->digest;  // A local copy stays in a register.
  for (std::size_t index = 0; index < updates.size(); ++index) {
    const auto& [property, value] = updates[index];
    digest.add_value(std::uint64_t{property.value} << 3 | static_cast<std::uint64_t>(value.type));
    if (value.type != ScalarType::kString) {
      digest.add_value(static_cast<std::uint64_t>(value.bits));
    } else {
      digest.add_value(text_hashes.empty() ? hash_string(value.text) : text_hashes[index]);
    }
  }
  next_->digest.value = digest.value;
}

void Applier::add_row_to_digest(RowSpan row, EdgeTypeId edge_type, bool skips_dropped) {
  const RowLayout& layout = store_.layouts[edge_type.value];
  const auto is_dropped = [&](std::size_t column) {
    return column >= layout.first_property_column &&
           catalog_->schema.get_edge_type(edge_type)
               .properties[column - layout.first_property_column]
               .is_dropped;
  };
  RecordDigest digest = next_->digest;
  for (std::size_t column = 0; column < row.size(); ++column) {
    if (row[column].is_null || column == kInsertEpochColumn ||
        (skips_dropped && is_dropped(column)))
      continue;
    const bool is_text = layout.column_types[column] == ScalarType::kString;
    digest.add_value((is_text ? 0 : static_cast<std::uint64_t>(row[column].value)) + column);
  }
  next_->digest.value = digest.value;
}

}  // namespace epochgraph::graph_internal
