#include <algorithm>

#include "base/codec.h"
#include "graph/checkpoint/checkpoint.h"
#include "graph/checkpoint/checkpoint_format.h"
#include "graph/checkpoint/parallel_node_loader.h"
#include "graph/checkpoint/scratch_store.h"
#include "graph/maintenance/graph_hasher.h"
#include "graph/partition_components.h"

namespace epochgraph {

using namespace graph_internal;

namespace {

bool are_properties_usable(const std::vector<PropertyDefinition>& properties) {
  return properties.size() <= kMaxPropertyCount &&
         std::ranges::all_of(properties, [&](const PropertyDefinition& property) {
           return std::max(property.order_property, property.version_property).value <
                  properties.size();
         });
}

// Checks what the store indexes with.
bool is_catalog_usable(const Catalog& catalog, PartitionId partition) {
  const Schema& schema = catalog.schema;
  const auto is_type_usable = [](const EdgeTypeDefinition& type) {
    return are_properties_usable(type.properties) &&
           (!type.fixed_time_property ||
            type.fixed_time_property->value < type.properties.size()) &&
           (!type.ttl ||
            (type.ttl->property.value < type.properties.size() && type.ttl->duration_ms >= 0));
  };
  const auto is_label_usable = [](const LabelDefinition& label) {
    return are_properties_usable(label.properties);
  };
  const auto has_label = [&](const SplitNode& node) {
    return node.key.label.value < schema.labels.size();
  };
  const auto is_declared = [&](const ReplicatedProperty& replicated) {
    return replicated.label.value < schema.labels.size() &&
           replicated.property.value < schema.get_label(replicated.label).properties.size();
  };
  return partition.value < catalog.get_partition_count() &&
         schema.labels.size() <= kMaxLabelCount && schema.edge_types.size() <= kMaxEdgeTypeCount &&
         std::ranges::all_of(schema.edge_types, is_type_usable) &&
         std::ranges::all_of(schema.labels, is_label_usable) &&
         std::ranges::all_of(catalog.list_copied_properties(), is_declared) &&
         std::ranges::all_of(catalog.split_nodes, has_label) &&
         std::ranges::is_sorted(catalog.split_nodes, {}, &SplitNode::key) &&
         (!catalog.merging_node || catalog.merging_node->label.value < schema.labels.size());
}

}  // namespace

class CheckpointLoader::Implementation {
 public:
  Implementation(const Options& options, std::vector<MemoryRegion>& regions)
      : options_(options), regions_(regions) {}

  void load_chunk(std::string_view chunk, bool is_joined = false) {
    if (node_loader_ && partition_->needs_region() && !regions_.empty()) {
      partition_->add_region(std::move(regions_.back()));
      regions_.pop_back();
    }
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const std::string_view items = reader.get_remaining();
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
        case CheckpointTag::kList:
        case CheckpointTag::kBlock:
          load_node_item(tag, items, reader);
          break;
        case CheckpointTag::kCode:
          load_code(reader);
          break;
        case CheckpointTag::kReplicatedValue:
          load_replicated_value(reader);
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
          finish_nodes();
          require_valid(std::ranges::all_of(store_->text_coders, &TextCoder::is_complete),
                        "dictionary code");
          is_complete_ = true;
          break;
        default:
          require_valid(false, "tag");
      }
    }
    if (node_loader_) node_loader_->insert_nodes(*store_, options_);
  }

  void discard_indexes() {
    if (parallel_loader_) return parallel_loader_->discard_indexes();
    if (store_ != nullptr) store_->discard_indexes();
  }

  void stop_buffering() {
    if (parallel_loader_) parallel_loader_->stop_buffering();
  }

  std::unique_ptr<Partition> finish_loading() {
    if (!is_complete_ || partition_ == nullptr)
      throw_error(ErrorCode::kDataLoss, "checkpoint is incomplete");
    finish_loaded_store(*store_, options_.may_extend_indexes);
    if (graph_hash_.version == GraphHasher::kVersion) verify_graph_hash();
    return std::move(partition_);
  }

 private:
  void verify_graph_hash() const {
    const std::uint64_t hash =
        compute_graph_hash(partition_->get_latest_snapshot(),
                           parallel_loader_ ? parallel_loader_->get_thread_count() : 1);
    if (hash == graph_hash_.hash) return;
    throw_error(ErrorCode::kDataLoss,
                "checkpoint of partition {} at epoch {} loads as a graph with the hash {:016x}, "
                "but was written from one with {:016x}",
                store_->id, partition_->get_applied_epoch(), hash, graph_hash_.hash);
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
    // The strings of version 1 need new dictionary codes, which only one thread can assign.
    if (options_.thread_count > 1 && version == kCheckpointVersion) {
      parallel_loader_ = std::make_unique<ParallelNodeLoader>(*store_, options_, regions_);
    } else {
      node_loader_ = std::make_unique<NodeLoader>(*store_, version);
    }
    store_->epochs.back() = {
        header.epoch, header.timestamp, catalog, {.value = header.digest, .version = 1}};
    store_->replicated.reset_store(catalog, header.epoch);
    for (const NodeKey& key : header.ready_fragments) {
      require_valid(store_->hubs.has_fragment(key), "fragment");
      store_->hubs.mark_fragment_built(key, kBeforeAll);
    }
  }

  // `items` is the rest of the chunk, from the `tag` that `reader` has just read.
  void load_node_item(CheckpointTag tag, std::string_view items, ByteReader& reader) {
    require_valid(!has_all_nodes_, "node");
    if (node_loader_) return node_loader_->load_item(tag, reader);
    parallel_loader_->add_items(items);
    reader.read_raw(reader.get_remaining().size());
  }

  void finish_nodes() {
    if (std::exchange(has_all_nodes_, true)) return;
    if (parallel_loader_) return parallel_loader_->finish_loading();
    node_loader_->end_node();
    node_loader_->insert_nodes(*store_, options_);
  }

  void load_replicated_value(ByteReader& reader) {
    const auto [key, update] = read_replicated_value(reader);
    require_valid(store_->replicated.get_store()->load_value(key, update), "replicated value");
  }

  void load_code(ByteReader& reader) {
    finish_nodes();
    const auto item = read_item<CheckpointCode>(reader, "dictionary code");
    const std::size_t type = item.edge_type.value;
    require_valid(
        type < store_->layouts.size() && item.column < store_->layouts[type].get_column_count() &&
            store_->text_coders[type].get_dictionary(item.column).load_text(item.code, item.text),
        "dictionary code");
  }

  const Options options_;
  std::vector<MemoryRegion>& regions_;
  std::unique_ptr<Partition> partition_;
  Store* store_ = nullptr;
  // Exactly one of these two follows the header.
  std::unique_ptr<NodeLoader> node_loader_;
  std::unique_ptr<ParallelNodeLoader> parallel_loader_;
  std::string parts_;
  CheckpointGraphHash graph_hash_;
  bool has_all_nodes_ = false;
  bool is_complete_ = false;
};

CheckpointLoader::CheckpointLoader() : CheckpointLoader(Options()) {}

CheckpointLoader::CheckpointLoader(const Options& options)
    : implementation_(std::make_unique<Implementation>(options, regions_)) {}

CheckpointLoader::~CheckpointLoader() = default;

Status CheckpointLoader::load_chunk(std::string_view chunk) {
  return catch_error([&] { implementation_->load_chunk(chunk); });
}

void CheckpointLoader::discard_indexes() { implementation_->discard_indexes(); }

void CheckpointLoader::stop_buffering() { implementation_->stop_buffering(); }

Result<std::unique_ptr<Partition>> CheckpointLoader::finish_loading() {
  return catch_error([&] { return implementation_->finish_loading(); });
}

}  // namespace epochgraph
