#include <algorithm>
#include <optional>

#include "base/codec.h"
#include "graph/checkpoint/checkpoint.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/checkpoint/list_loader.h"
#include "graph/maintenance/graph_hasher.h"
#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

template <typename T>
T read_item(ByteReader& reader, std::string_view item) {
  T value{};
  decode_value(reader, value);
  get_or_throw(check_format_supported(reader));
  require_valid(reader.is_ok(), item);
  return value;
}

// Checks what the store indexes with.
bool is_catalog_usable(const Catalog& catalog, PartitionId partition) {
  const Schema& schema = catalog.schema;
  const auto is_type_usable = [](const EdgeTypeDefinition& type) {
    return type.properties.size() <= kMaxPropertyCount &&
           (!type.ttl ||
            (type.ttl->property.value < type.properties.size() && type.ttl->duration_ms >= 0));
  };
  const auto is_label_usable = [](const LabelDefinition& label) {
    return label.properties.size() <= kMaxPropertyCount;
  };
  const auto has_label = [&](const SplitNode& node) {
    return node.key.label.value < schema.labels.size();
  };
  return partition.value < catalog.get_partition_count() &&
         schema.labels.size() <= kMaxLabelCount && schema.edge_types.size() <= kMaxEdgeTypeCount &&
         std::ranges::all_of(schema.edge_types, is_type_usable) &&
         std::ranges::all_of(schema.labels, is_label_usable) &&
         std::ranges::all_of(catalog.split_nodes, has_label) &&
         std::ranges::is_sorted(catalog.split_nodes, {}, &SplitNode::key);
}

}  // namespace

class CheckpointLoader::Implementation {
 public:
  void load_chunk(std::string_view chunk, bool is_joined = false) {
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const auto tag = read_item<CheckpointTag>(reader, "tag");
      require_valid(!is_complete_, "tag");
      if (!is_joined && (tag == CheckpointTag::kPart || tag == CheckpointTag::kLastPart)) {
        parts_ += read_item<std::string_view>(reader, "part");
        if (tag == CheckpointTag::kLastPart) load_chunk(std::exchange(parts_, {}), true);
        continue;
      }
      require_valid(parts_.empty() && (tag == CheckpointTag::kHeader) == (store_ == nullptr),
                    "tag");
      switch (tag) {
        case CheckpointTag::kHeader:
          load_header(reader);
          break;
        case CheckpointTag::kNode:
          load_node(reader);
          break;
        case CheckpointTag::kList:
          load_list(reader);
          break;
        case CheckpointTag::kBlock:
          list_loader_->load_block(reader);
          break;
        case CheckpointTag::kDictionary:
          load_dictionary(reader);
          break;
        case CheckpointTag::kDigestState:
          load_digest_state(reader);
          break;
        case CheckpointTag::kGraphHash:
          graph_hash_ = read_item<CheckpointGraphHash>(reader, "graph hash");
          break;
        case CheckpointTag::kPadding:
          break;
        case CheckpointTag::kEnd:
          is_complete_ = true;
          break;
        default:
          require_valid(false, "tag");
      }
    }
  }

  // Null before the first chunk.
  Partition* get_partition() const { return partition_.get(); }

  std::unique_ptr<Partition> finish_loading() {
    if (!is_complete_ || partition_ == nullptr)
      throw_error(ErrorCode::kDataLoss, "checkpoint is incomplete");
    store_->epochs.back().end = store_->log.get_end();
    if (graph_hash_.version == GraphHasher::kVersion) verify_graph_hash();
    return std::move(partition_);
  }

 private:
  void verify_graph_hash() const {
    GraphHasher hasher(partition_->get_latest_snapshot());
    WorkBudget budget = kUnlimitedWork;
    hasher.run_step(budget);
    if (hasher.get_hash() == graph_hash_.hash) return;
    throw_error(ErrorCode::kDataLoss,
                "checkpoint of partition {} at epoch {} loads as a graph with the hash {:016x}, "
                "but was written from one with {:016x}",
                store_->id, partition_->get_applied_epoch(), hasher.get_hash(), graph_hash_.hash);
  }

  void load_digest_state(ByteReader& reader) {
    const auto state = read_item<CheckpointDigestState>(reader, "digest state");
    RecordDigest& digest = store_->epochs.back().digest;
    digest = {digest.value, state.version, state.ends_window};
  }

  void load_header(ByteReader& reader) {
    const auto version = read_item<std::uint32_t>(reader, "version");
    if (version < kOldestCheckpointVersion || version > kCheckpointVersion) {
      throw_error(ErrorCode::kIoError,
                  "checkpoint has format version {}; this program reads versions {} to {}", version,
                  kOldestCheckpointVersion, kCheckpointVersion);
    }
    auto header = read_item<CheckpointHeader>(reader, "header");
    require_valid(is_catalog_usable(header.catalog, header.partition), "catalog");
    require_valid(header.timestamp >= 0 && header.timestamp <= kMaxTimestampMs, "timestamp");
    const auto catalog = std::make_shared<const Catalog>(std::move(header.catalog));
    partition_ = std::make_unique<Partition>(header.partition, catalog);
    store_ = &partition_->components_->store;
    list_loader_.emplace(*store_, version);
    store_->epochs.back() = {
        header.epoch, header.timestamp, catalog, {.value = header.digest, .version = 1}};
    for (const NodeKey& key : header.ready_fragments) {
      require_valid(store_->fragment_ready_positions.contains(key), "fragment");
      store_->fragment_ready_positions[key] = kBeforeAll;
    }
  }

  void load_node(ByteReader& reader) {
    const auto node = read_item<CheckpointNode>(reader, "node");
    ByteReader properties(reader.read_raw(node.property_byte_count));
    require_valid(reader.is_ok(), "node");
    const Schema& schema = store_->catalog->schema;
    const LabelId label = node.key.label;
    require_valid(
        node.role <= NodeRole::kFragment && label.value < schema.labels.size() &&
            (node.key.high == 0 || schema.get_label(label).id_type == ScalarType::kString) &&
            store_->find_live_node(node.role, node.key) == nullptr,
        "node");
    role_ = node.role;
    list_loader_->end_list();
    properties_.clear();
    ByteWriter writer(properties_);
    bool has_external_text = false;
    const std::vector<PropertyDefinition>& definitions = schema.get_label(label).properties;
    std::size_t min_index = 0;
    while (!properties.is_at_end()) {
      const auto [property, value] = read_property<ListFormat::kCheckpoint>(properties);
      require_valid(properties.is_ok() && property.value >= min_index &&
                        property.value < definitions.size() &&
                        value.type == definitions[property.value].type,
                    "node property");
      min_index = property.value + 1;
      write_property(writer,
                     {property, {value.type, value.bits, store_text(value.text, store_->arena)}});
      has_external_text |= is_external_text(value.text);
      if (role_ == NodeRole::kRemote) store_->count_remote_value(label, {property, {}}, value);
      if (role_ == NodeRole::kOwned && definitions[property.value].is_indexed) {
        store_->indexes.at({label, property}).add_value(value, node.key);
      }
    }
    const NodeRecord* created = record_ = store_->create_node(role_, node.key, node.id_text);
    record_ = NodeRecord::set_properties(record_, properties_, has_external_text, store_->arena);
    store_->get_table(role_, label).replace_record(created, record_);
  }

  void load_list(ByteReader& reader) {
    const auto key = read_item<AdjacencyKey>(reader, "list");
    require_valid(record_ != nullptr && key.edge_type.value < store_->layouts.size() &&
                      key.direction <= EdgeDirection::kIncoming &&
                      key.neighbor_label.value < store_->catalog->schema.labels.size() &&
                      record_->find_list(key) == nullptr,
                  "list");
    AdjacencyList& list = store_->ensure_list(role_, record_, key);
    list_loader_->begin_list(*record_, list);
  }

  void load_dictionary(ByteReader& reader) {
    const auto item = read_item<CheckpointDictionary>(reader, "dictionary");
    require_valid(item.edge_type.value < store_->layouts.size(), "dictionary");
    const RowLayout& layout = store_->layouts[item.edge_type.value];
    const std::size_t column = layout.get_column(item.property);
    require_valid(column < layout.get_column_count() &&
                      layout.text_coder->get_dictionary(column).read_entries(reader),
                  "dictionary");
  }

  std::unique_ptr<Partition> partition_;
  Store* store_ = nullptr;
  NodeRole role_ = NodeRole::kOwned;
  NodeRecord* record_ = nullptr;
  std::optional<ListLoader> list_loader_;
  std::string properties_;
  std::string parts_;
  CheckpointGraphHash graph_hash_;
  bool is_complete_ = false;
};

CheckpointLoader::CheckpointLoader() : implementation_(std::make_unique<Implementation>()) {}

CheckpointLoader::~CheckpointLoader() = default;

Status CheckpointLoader::load_chunk(std::string_view chunk) {
  if (Partition* partition = implementation_->get_partition();
      partition != nullptr && partition->needs_region() && !regions_.empty()) {
    partition->add_region(std::move(regions_.back()));
    regions_.pop_back();
  }
  return catch_error([&] { implementation_->load_chunk(chunk); });
}

Result<std::unique_ptr<Partition>> CheckpointLoader::finish_loading() {
  return catch_error([&] { return implementation_->finish_loading(); });
}

}  // namespace epochgraph
