#include "graph/replay/record_router.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>

#include "model/edge_copy.h"
#include "model/keyed_delete.h"

namespace epochgraph::graph_internal {
namespace {

class RecordRouter {
 public:
  RecordRouter(const Store& store, const DividedNodes& divided_nodes, RoutedRecords& output)
      : store_(store), divided_nodes_(divided_nodes), output_(output) {
    for (const RowLayout& layout : store.layouts)
      known_texts_.emplace_back(layout.text_columns.empty() ? 0 : layout.get_column_count());
  }

  void route_record(std::string_view bytes, Epoch epoch) {
    if (is_keyed_delete(bytes)) {
      const std::optional<NodeKey> key = decode_keyed_delete(bytes);
      GRAPH_CHECK(key.has_value(), "malformed node delete in epoch {}", epoch);
      return broadcast_delete(bytes, *key);
    }
    const std::optional<EdgeCopyHeader> copy =
        is_edge_copy(bytes) ? decode_edge_copy(bytes, record_) : std::nullopt;
    GRAPH_CHECK(copy || decode_record(bytes, record_), "malformed record in epoch {}", epoch);
    if (record_.operation == Operation::kNoop) return;
    const NodeKey from = copy ? copy->from : make_key(record_.node);
    if (record_.operation == Operation::kDeleteNode) return broadcast_delete(bytes, from);
    const NodeKey to = copy                          ? copy->to
                       : record_.is_edge_operation() ? make_key(record_.target)
                                                     : from;
    const auto from_shard = find_shard(from, to);
    if (from_shard) append_to_shard(bytes, output_.shards[*from_shard]);
    if (!record_.is_edge_operation()) return;
    const auto to_shard = find_shard(to, from);
    if (to_shard && to_shard != from_shard) append_to_shard(bytes, output_.shards[*to_shard]);
    collect_texts();
  }

 private:
  static void append_to_shard(std::string_view bytes, RoutedRecords::Shard& shard) {
    ByteWriter(shard.records).write_string(bytes);
  }

  void broadcast_delete(std::string_view bytes, const NodeKey& key) {
    output_.deletes_divided_node |= divided_nodes_.contains(key);
    for (RoutedRecords::Shard& shard : output_.shards) append_to_shard(bytes, shard);
  }

  NodeKey make_key(const NodeReference& node) const {
    return store_.catalog->make_key(node.label, node.id);
  }

  std::optional<std::uint32_t> find_shard(const NodeKey& node, const NodeKey& neighbor) const {
    if (!store_.is_owner(node)) return std::nullopt;
    return NodeShard::compute_index(NodeShard::select_half_node(node, neighbor, divided_nodes_),
                                    static_cast<std::uint32_t>(output_.shards.size()));
  }

  void collect_texts() {
    const std::size_t type = record_.edge_type.value;
    for (const auto& [property, value] : record_.properties) {
      if (value.type != ScalarType::kString || value.text.size() > StringDictionary::kMaxTextBytes)
        continue;
      const std::size_t column = store_.layouts[type].get_column(property);
      auto& texts = known_texts_[type].at(column);
      if (std::ssize(texts) < StringDictionary::kMaxCode &&
          texts.emplace(value.text.data(), value.text.size()).second) {
        output_.texts.emplace_back(type, column, value.text);
      }
    }
  }

  const Store& store_;
  const DividedNodes& divided_nodes_;
  RoutedRecords& output_;
  Record record_;
  // Indexed by EdgeTypeId and column.
  std::vector<std::vector<absl::flat_hash_set<absl::string_view>>> known_texts_;
};

}  // namespace

RoutedRecords route_records(const Store& store, std::span<const ReplayedEpoch> epochs,
                            std::uint32_t shard_count, const DividedNodes& divided_nodes) {
  RoutedRecords output{epochs, std::vector<RoutedRecords::Shard>(shard_count)};
  RecordRouter router(store, divided_nodes, output);
  for (const ReplayedEpoch& epoch : epochs) {
    for (ByteReader reader(epoch.records); !reader.is_at_end();)
      router.route_record(reader.read_string(), epoch.epoch);
    for (RoutedRecords::Shard& shard : output.shards)
      shard.end_offsets.push_back(shard.records.size());
  }
  return output;
}

void assign_codes(std::span<const RoutedRecords> parts, Store& store) {
  // The references keep a later text from reusing the code of an earlier one.
  std::vector<std::pair<StringDictionary*, StringDictionary::Code>> references;
  for (const RoutedRecords& part : parts) {
    for (const auto& [type, column, text] : part.texts) {
      StringDictionary& dictionary = store.text_coders[type].get_dictionary(column);
      const StringDictionary::Code code = dictionary.find_or_add_code(text, hash_string(text));
      if (code == StringDictionary::kNoCode) continue;
      dictionary.add_reference(code);
      references.emplace_back(&dictionary, code);
    }
  }
  for (const auto& [dictionary, code] : references) dictionary->release_reference(code);
}

}  // namespace epochgraph::graph_internal
