#include "storage/reads/partition_exporter.h"

#include "base/codec.h"
#include "model/suppression.h"

namespace epochgraph::storage {
namespace {

constexpr std::size_t kPageBytes = std::size_t{1} << 20;
// Ends a page whose scans find little, well before the request's timeout.
constexpr WorkBudget kMaxWorkPerPage = 4'000'000;
// Encoding costs about this much more than the visit that the scan charges.
constexpr WorkBudget kEntryCost = 10;
constexpr std::size_t kBytesPerWorkUnit = 16;

template <typename Element>
void collect_properties(const Element& element, const std::vector<PropertyDefinition>& definitions,
                        Record& record) {
  record.properties.clear();
  for (PropertyId property; property.value < definitions.size(); ++property) {
    if (definitions[property.value].is_dropped) continue;
    const Scalar value = element.get_property(property);
    if (!value.is_null()) record.properties.push_back({property, value});
  }
}

}  // namespace

Result<PartitionExporter> PartitionExporter::start_page(const Snapshot& snapshot,
                                                        std::string_view request) {
  const Catalog& catalog = *snapshot.get_catalog();
  const Result<ExportRequest> decoded = decode_from_string<ExportRequest>(request);
  const Result<Cursor> cursor = decoded && !decoded->cursor.empty()
                                    ? decode_from_string<Cursor>(decoded->cursor)
                                    : Result<Cursor>(Cursor());
  if (!decoded || decoded->section > ExportSection::kEdges || !cursor ||
      (cursor->current_node &&
       cursor->current_node->node.label.value >= catalog.schema.labels.size())) {
    return make_error(ErrorCode::kInvalidRequest, "malformed export request");
  }
  PartitionExporter exporter(snapshot, decoded->section, *cursor);
  if (const std::optional<NodeEdgeCursor>& current = cursor->current_node) {
    const std::vector<AdjacencyKey>& lists = exporter.outgoing_lists_[current->node.label.value];
    if (current->list_index < lists.size() &&
        !snapshot.can_resume_edge_scan(lists[current->list_index].edge_type, current->edges)) {
      return make_error(ErrorCode::kUnavailable,
                        "the export cursor is from a replica with another order of edges");
    }
  }
  return exporter;
}

PartitionExporter::PartitionExporter(const Snapshot& snapshot, ExportSection section,
                                     const Cursor& cursor)
    : snapshot_(snapshot),
      catalog_(snapshot.get_catalog().get()),
      section_(section),
      cursor_(cursor),
      outgoing_lists_(catalog_->schema.labels.size()) {
  for (EdgeTypeId type; type.value < catalog_->schema.edge_types.size(); ++type) {
    for (const EndpointPair& pair : catalog_->schema.get_edge_type(type).endpoints) {
      outgoing_lists_[pair.from.value].push_back({type, EdgeDirection::kOutgoing, pair.to});
    }
  }
}

bool PartitionExporter::is_section_done() const {
  if (cursor_.current_node || cursor_.label_index < outgoing_lists_.size()) return false;
  if (section_ == ExportSection::kEdges)
    return cursor_.split_node_index >= catalog_->split_nodes.size();
  return !catalog_->has_suppressions ||
         cursor_.suppression_position.value.value_or(0) >=
             outgoing_lists_.size() * Snapshot::kSuppressionShardCount;
}

bool PartitionExporter::run_slice(WorkBudget budget) {
  granted_work_ += budget;
  while (budget > 0 && !is_section_done()) {
    charge_work(budget, 1);
    if (cursor_.current_node) {
      export_current_edges(budget);
    } else if (cursor_.label_index < outgoing_lists_.size()) {
      export_label(budget);
    } else if (section_ == ExportSection::kNodes) {
      export_suppression_shard(budget);
    } else if (const NodeKey& key = catalog_->split_nodes[cursor_.split_node_index++].key;
               catalog_->is_split(key)) {
      cursor_.current_node = {.node = key};
    }
  }
  return is_section_done() || entries_.size() >= kPageBytes || granted_work_ >= kMaxWorkPerPage;
}

void PartitionExporter::export_label(WorkBudget& budget) {
  const LabelId label(static_cast<std::uint16_t>(cursor_.label_index));
  if (cursor_.nodes.is_done() ||
      (section_ == ExportSection::kEdges && outgoing_lists_[label.value].empty())) {
    ++cursor_.label_index;
    cursor_.nodes = {};
    return;
  }
  snapshot_.scan_nodes(label, cursor_.nodes, budget, [&](const NodeView& node) {
    if (section_ == ExportSection::kNodes) {
      export_node(node, budget);
    } else if (!catalog_->is_split(node.get_key())) {
      cursor_.current_node = {.node = node.get_key()};
      export_current_edges(budget);
    }
    return budget > 0 && !cursor_.current_node && cursor_.part_index == 0;
  });
  if (section_ == ExportSection::kNodes && cursor_.part_index != 0) cursor_.nodes.revisit_node();
}

void PartitionExporter::export_node(const NodeView& node, WorkBudget& budget) {
  const LabelId label = node.get_key().label;
  record_.operation = Operation::kUpsertNode;
  record_.node = {label, node.get_id()};
  collect_properties(node, catalog_->schema.get_label(label).properties, record_);
  ByteWriter writer(entries_);
  node.get_key().encode(writer);
  append_next_part(budget);
}

void PartitionExporter::export_current_edges(WorkBudget& budget) {
  NodeEdgeCursor& current = *cursor_.current_node;
  const std::vector<AdjacencyKey>& lists = outgoing_lists_[current.node.label.value];
  for (; current.list_index < lists.size(); ++current.list_index, current.edges = {}) {
    if (budget <= 0) return;
    const AdjacencyKey& list = lists[current.list_index];
    snapshot_.scan_edges({.node = current.node, .list = list}, current.edges, budget,
                         [&](const EdgeView& edge) {
                           export_edge(current.node, list.edge_type, edge, budget);
                           return budget > 0 && cursor_.part_index == 0;
                         });
    if (cursor_.part_index != 0) current.edges.revisit_edge();
    if (!current.edges.is_done()) return;
  }
  cursor_.current_node.reset();
}

// The partitions have the same deadlines, and take turns with their shards.
void PartitionExporter::export_suppression_shard(WorkBudget& budget) {
  const std::uint32_t position = cursor_.suppression_position.value.value_or(0);
  cursor_.suppression_position.value = position + 1;
  charge_work(budget, 1);
  if (position % catalog_->get_partition_count() != snapshot_.get_partition_id().value) return;
  const LabelId label(static_cast<std::uint16_t>(position / Snapshot::kSuppressionShardCount));
  for (const Suppression& suppression :
       snapshot_.read_suppressions(label, position % Snapshot::kSuppressionShardCount)) {
    ByteWriter writer(entries_);
    suppression.key.encode(writer);
    append_suppression(suppression, catalog_->schema, entries_);
    ++entry_count_;
    ++continued_entry_count_;
    charge_work(budget, kEntryCost);
  }
}

void PartitionExporter::export_edge(const NodeKey& from, EdgeTypeId edge_type, const EdgeView& edge,
                                    WorkBudget& budget) {
  IdHashBytes from_hash;
  IdHashBytes to_hash;
  record_.operation = Operation::kUpsertEdge;
  record_.node = make_exported_reference(from, catalog_->schema, from_hash);
  record_.target = make_exported_reference(edge.get_neighbor(), catalog_->schema, to_hash);
  record_.edge_type = edge_type;
  record_.edge_id = edge.get_id();
  collect_properties(edge, catalog_->schema.get_edge_type(edge_type).properties, record_);
  append_next_part(budget);
}

void PartitionExporter::append_next_part(WorkBudget& budget) {
  const std::size_t previous_size = entries_.size();
  std::size_t text_bytes = 0;
  for (const PropertyUpdate& update : record_.properties) text_bytes += update.value.text.size();
  if (text_bytes <= kMaxExportEntryBytes) {
    append_record(record_, entries_);
    cursor_.part_index = 0;
  } else {
    const std::vector<Record> parts = split_record(record_, catalog_->schema, kMaxExportEntryBytes);
    append_record(parts[cursor_.part_index % parts.size()], entries_);  // The cursor is untrusted.
    continued_entry_count_ += cursor_.part_index > 0 ? 1 : 0;
    cursor_.part_index = static_cast<std::uint32_t>((cursor_.part_index + 1) % parts.size());
  }
  ++entry_count_;
  charge_work(budget, kEntryCost + static_cast<WorkBudget>((entries_.size() - previous_size) /
                                                           kBytesPerWorkUnit));
}

std::string PartitionExporter::encode_page() const {
  const std::string next_cursor = is_section_done() ? "" : encode_to_string(cursor_);
  return encode_to_string(ExportPage{entry_count_, entries_, next_cursor, continued_entry_count_});
}

}  // namespace epochgraph::storage
