#include "model/hub_copier.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/codec.h"

namespace epochgraph {
namespace {

constexpr std::size_t kElementOverheadBytes = 96;
constexpr std::size_t kFullQueryBytes = 8 << 10;

struct LaterChanges {
  bool has_delete = false;
  std::vector<std::string_view> upserts;
};

// True if `record` has a TTL value that expires after `begin` and by `end`.
bool expires_between(const Record& record, const Schema& schema, TimestampMs begin,
                     TimestampMs end) {
  const std::optional<TtlDefinition>& ttl = schema.get_edge_type(record.edge_type).ttl;
  return ttl && std::ranges::any_of(record.properties, [&](const PropertyUpdate& update) {
           return update.property == ttl->property && !update.value.is_null() &&
                  update.value.bits > begin - ttl->duration_ms &&
                  update.value.bits <= end - ttl->duration_ms;
         });
}

// The copies that apply `upserts` to `state`, which was read at `read_time`. Null if they might
// have another effect at `replay_time` than they had: by an expiry, or by a suppressed endpoint.
std::optional<std::string> encode_replays(const EdgeCopyHeader& header, const Record& state,
                                          std::span<const std::string_view> upserts,
                                          const Schema& schema, TimestampMs read_time,
                                          TimestampMs replay_time) {
  std::string replays;
  if (upserts.empty()) return replays;
  if (state.operation == Operation::kDeleteEdge ||
      expires_between(state, schema, read_time, replay_time)) {
    return std::nullopt;
  }
  Record upsert;
  for (const std::string_view bytes : upserts) {
    GRAPH_CHECK(decode_record(bytes, upsert), "malformed record in the log");
    if (expires_between(upsert, schema, read_time, replay_time)) return std::nullopt;
    append_edge_copy({EdgeCopyKind::kReplay, header.from, header.to}, upsert, replays);
  }
  return replays;
}

}  // namespace

HubCopier::HubCopier(const Catalog& catalog)
    : hub_(*catalog.merging_node),
      first_epoch_(catalog.version),
      sources_(catalog.get_partition_count()) {
  sources_[catalog.get_owner(hub_).value].cursor.reset();
}

void HubCopier::record_changes(Epoch epoch, std::string_view records, const Catalog& catalog) {
  const auto make_key = [&](const NodeReference& node) {
    return catalog.make_key(node.label, node.id);
  };
  const auto is_hub = [&](const NodeReference& node) {
    return node.label == hub_.label && make_key(node) == hub_;
  };
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    GRAPH_CHECK(decode_record_for_routing(bytes, record), "malformed record in epoch {}", epoch);
    if (record.operation == Operation::kDeleteNode)
      add_change({epoch, encode_to_string(make_key(record.node))});
    if (!record.is_edge_operation() || !(is_hub(record.node) || is_hub(record.target))) continue;
    const NodeKey from = make_key(record.node);
    const NodeKey to = make_key(record.target);
    Source& source = sources_[catalog.get_owner(from == hub_ ? to : from).value];
    if (!source.cursor && source.pending_edges.empty()) continue;
    GRAPH_CHECK(decode_record(bytes, record), "malformed record in epoch {}", epoch);
    if (get_edge_placement(catalog, from, to).outgoing_half == catalog.get_owner(hub_)) continue;
    std::string identity = make_edge_identity(from, to, record);
    const bool is_upsert = record.operation == Operation::kUpsertEdge;
    if (source.cursor) set_pending(source, identity, is_upsert);
    add_change({epoch, std::move(identity), std::string(is_upsert ? bytes : "")});
  }
}

void HubCopier::add_change(Change change) {
  byte_count_ += kElementOverheadBytes + change.subject.size() + change.upsert.size();
  changes_.push_back(std::move(change));
}

void HubCopier::release_changes(Epoch epoch) {
  for (; !changes_.empty() && changes_.front().epoch <= epoch; changes_.pop_front()) {
    const Change& change = changes_.front();
    byte_count_ -= kElementOverheadBytes + change.subject.size() + change.upsert.size();
  }
}

void HubCopier::set_pending(Source& source, const std::string& identity, bool is_pending) {
  const std::size_t size = kElementOverheadBytes + identity.size();
  if (is_pending) {
    byte_count_ += source.pending_edges.insert(identity).second ? size : 0;
  } else {
    byte_count_ -= source.pending_edges.erase(identity) * size;
  }
}

bool HubCopier::is_partition_copied(PartitionId partition) const {
  const Source& source = sources_[partition.value];
  return !source.cursor && source.pending_edges.empty();
}

bool HubCopier::is_complete() const {
  for (PartitionId partition; partition.value < sources_.size(); ++partition) {
    if (!is_partition_copied(partition)) return false;
  }
  return true;
}

EdgePageQuery HubCopier::make_query(PartitionId partition, Epoch min_epoch) const {
  const Source& source = sources_[partition.value];
  EdgePageQuery query{hub_, partition, std::max(min_epoch, first_epoch_),
                      source.cursor.value_or("")};
  if (source.cursor) return query;
  for (const std::string& identity : source.pending_edges) {
    if (query.identities.append(identity).size() >= kFullQueryBytes) break;
  }
  return query;
}

bool HubCopier::consume_page(PartitionId partition, const EdgePage& page, const Catalog& catalog,
                             TimestampMs timestamp, std::string& copies) {
  GRAPH_CHECK(!is_partition_copied(partition), "partition {} needs no further page", partition);
  // The schema may have changed what the page's values mean.
  if (page.epoch < catalog.version) return false;
  std::map<std::string_view, LaterChanges> later_changes;
  for (auto change = std::ranges::upper_bound(changes_, page.epoch, {}, &Change::epoch);
       change != changes_.end(); ++change) {
    LaterChanges& changes = later_changes[change->subject];
    changes.has_delete = changes.has_delete || change->upsert.empty();
    changes.upserts.push_back(change->upsert);
  }
  const auto find_changes = [&](std::string_view subject) -> const LaterChanges& {
    static const LaterChanges kNoChanges;
    const auto found = later_changes.find(subject);
    return found != later_changes.end() ? found->second : kNoChanges;
  };

  Source& source = sources_[partition.value];
  const std::size_t pending_count = source.pending_edges.size();
  Record state;
  for (ByteReader reader(page.copies); !reader.is_at_end();) {
    const std::string_view bytes = reader.read_string();
    const std::optional<EdgeCopyHeader> header = decode_edge_copy(bytes, state);
    GRAPH_CHECK(header.has_value(), "malformed edge in a page of partition {}", partition);
    const std::string identity = make_edge_identity(header->from, header->to, state);
    const LaterChanges& changes = find_changes(identity);
    // The owner has applied the delete and everything after it.
    if (changes.has_delete || find_changes(encode_to_string(header->from)).has_delete ||
        find_changes(encode_to_string(header->to)).has_delete) {
      set_pending(source, identity, false);
      continue;
    }
    const std::optional<std::string> replays =
        encode_replays(*header, state, changes.upserts, catalog.schema, page.timestamp, timestamp);
    set_pending(source, identity, !replays);
    if (!replays) continue;
    ByteWriter(copies).write_string(bytes);
    copies += *replays;
  }
  if (!source.cursor) return source.pending_edges.size() < pending_count;
  source.cursor = page.next_cursor.empty() ? std::nullopt : std::optional(page.next_cursor);
  return true;
}

}  // namespace epochgraph
