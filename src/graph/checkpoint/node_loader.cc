#include "graph/checkpoint/node_loader.h"

namespace epochgraph::graph_internal {
namespace {

void insert_node(NodeRole role, NodeRecord& record, std::uint32_t version, Store& store) {
  const LabelId label = record.key.label;
  const auto& definitions = store.catalog->schema.get_label(label).properties;
  for (ByteReader reader(record.get_properties()); !reader.is_at_end();) {
    const auto [property, value] = read_property(reader);
    if (!definitions[property.value].is_indexed) continue;
    if (role == NodeRole::kOwned) {
      PropertyIndex& index = store.indexes.at({label, property});
      // The staged values of all indexes share pages, which the entries of one cannot reuse.
      constexpr std::size_t kMaxStagedIndexCount = 2;
      if (store.indexes.size() <= kMaxStagedIndexCount) {
        index.stage_value(value, record.key);
      } else {
        index.add_value(value, record.key);
      }
    }
    if (version == 1 && store.catalog->is_replicated(label, property))
      store.replicated.get_store()->load_value(record.key, {property, value});
  }
  if (role == NodeRole::kRemote) return NodeRecord::free_record(&record, store.arena);
  NodeTable& table = store.get_table(role, label);
  require_valid(table.find_record(record.key) == nullptr, "node");
  table.insert_record(&record);
}

}  // namespace

void NodeLoader::load_item(CheckpointTag tag, ByteReader& reader) {
  if (tag == CheckpointTag::kBlock) return list_loader_.load_block(reader);
  if (tag == CheckpointTag::kList) return begin_list(read_item<AdjacencyKey>(reader, "list"));
  require_valid(tag == CheckpointTag::kNode, "tag");
  const auto node = read_item<CheckpointNode>(reader, "node");
  const std::string_view properties = reader.read_raw(node.property_byte_count);
  require_valid(reader.is_ok(), "node");
  begin_node(node, properties);
}

void NodeLoader::end_node() {
  list_loader_.end_list();
  if (last_node_.record != nullptr) complete_nodes_.push_back(std::exchange(last_node_, {}));
}

void NodeLoader::insert_nodes(Store& target, const CheckpointLoader::Options& options) {
  constexpr std::size_t kPrefetchDistance = 8;
  // An entry takes about 43 bytes, and its property at least 2.
  constexpr std::uint64_t kIndexBytesPerPropertyByte = 24;
  constexpr std::uint64_t kIndexBytesPerCheck = std::uint64_t{1} << 20;
  const bool checks_memory = options.may_extend_indexes && !target.indexes.empty();
  std::uint64_t index_bytes = 0;
  for (std::size_t index = 0; index < complete_nodes_.size(); ++index) {
    index_bytes +=
        kIndexBytesPerPropertyByte * complete_nodes_[index].record->get_properties().size();
    if (checks_memory &&
        (index_bytes >= kIndexBytesPerCheck || index + 1 == complete_nodes_.size()) &&
        !options.may_extend_indexes(std::exchange(index_bytes, 0))) {
      target.discard_indexes();
    }
    if (index + 2 * kPrefetchDistance < complete_nodes_.size()) {
      prefetch_bytes(complete_nodes_[index + 2 * kPrefetchDistance].record, 3 * sizeof(NodeRecord));
      const NodeKey& key = complete_nodes_[index + kPrefetchDistance].record->key;
      target.get_table(NodeRole::kOwned, key.label).prefetch_insertion(key);
    }
    const auto [role, record] = complete_nodes_[index];
    // The position identifies the incarnation, so it must be unique in `target`.
    if (&target != &store_) record->created_position = target.log.advance_clock();
    insert_node(role, *record, version_, target);
  }
  complete_nodes_.clear();
}

void NodeLoader::begin_node(const CheckpointNode& node, std::string_view properties) {
  end_node();
  const Schema& schema = store_.catalog->schema;
  const LabelId label = node.key.label;
  require_valid(node.role <= NodeRole::kFragment &&
                    (node.role != NodeRole::kRemote || version_ == 1) &&
                    label.value < schema.labels.size() &&
                    (node.key.high == 0 || schema.get_label(label).id_type == ScalarType::kString),
                "node");
  properties_.clear();
  ByteWriter writer(properties_);
  bool has_external_text = false;
  const std::vector<PropertyDefinition>& definitions = schema.get_label(label).properties;
  std::size_t min_index = 0;
  for (ByteReader reader(properties); !reader.is_at_end();) {
    const auto [property, value] = read_property<ListFormat::kCheckpoint>(reader);
    require_valid(reader.is_ok() && property.value >= min_index &&
                      property.value < definitions.size() &&
                      value.type == definitions[property.value].type,
                  "node property");
    min_index = property.value + 1;
    write_property(writer,
                   {property, {value.type, value.bits, store_text(value.text, store_.arena)}});
    has_external_text |= is_external_text(value.text);
  }
  NodeRecord* record = NodeRecord::create_record(node.key, node.id_text, store_.arena);
  record->created_position = store_.log.advance_clock();
  last_node_ = {node.role,
                NodeRecord::set_properties(record, properties_, has_external_text, store_.arena)};
}

void NodeLoader::begin_list(const AdjacencyKey& key) {
  NodeRecord*& record = last_node_.record;
  require_valid(record != nullptr && key.edge_type.value < store_.layouts.size() &&
                    key.direction <= EdgeDirection::kIncoming &&
                    key.neighbor_label.value < store_.catalog->schema.labels.size() &&
                    record->find_list(key) == nullptr,
                "list");
  list_loader_.end_list();
  record = NodeRecord::add_list(record, key, store_.arena);
  list_loader_.begin_list(*record, record->get_lists().back());
}

}  // namespace epochgraph::graph_internal
