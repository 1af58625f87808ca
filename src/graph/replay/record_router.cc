#include "graph/replay/record_router.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>

#include "graph/apply/node_shard.h"
#include "model/edge_copy.h"
#include "model/keyed_delete.h"

namespace epochgraph::graph_internal {
namespace {

class RecordRouter {
 public:
  RecordRouter(const Store& store, RoutedRecords& output) : store_(store), output_(output) {
    for (const RowLayout& layout : store.layouts)
      known_texts_.emplace_back(layout.text_columns.empty() ? 0 : layout.get_column_count());
  }

  void route_record(std::string_view bytes, Epoch epoch) {
    if (is_keyed_delete(bytes)) return broadcast_record(bytes);
    const std::optional<EdgeCopyHeader> copy =
        is_edge_copy(bytes) ? decode_edge_copy(bytes, record_) : std::nullopt;
    GRAPH_CHECK(copy || decode_record(bytes, record_), "malformed record in epoch {}", epoch);
    if (record_.operation == Operation::kNoop) return;
    if (record_.operation == Operation::kDeleteNode) return broadcast_record(bytes);
    const auto from_shard = find_shard(copy ? copy->from : make_key(record_.node));
    if (from_shard) append_to_shard(bytes, output_.shards[*from_shard]);
    if (!record_.is_edge_operation()) return;
    const auto to_shard = find_shard(copy ? copy->to : make_key(record_.target));
    if (to_shard && to_shard != from_shard) append_to_shard(bytes, output_.shards[*to_shard]);
    collect_texts();
  }

 private:
  static void append_to_shard(std::string_view bytes, RoutedRecords::Shard& shard) {
    ByteWriter(shard.records).write_string(bytes);
  }

  void broadcast_record(std::string_view bytes) {
    for (RoutedRecords::Shard& shard : output_.shards) append_to_shard(bytes, shard);
  }

  NodeKey make_key(const NodeReference& node) const {
    return store_.catalog->make_key(node.label, node.id);
  }

  std::optional<std::uint32_t> find_shard(const NodeKey& key) const {
    if (!store_.is_owner(key)) return std::nullopt;
    return NodeShard::compute_index(key, static_cast<std::uint32_t>(output_.shards.size()));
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
  RoutedRecords& output_;
  Record record_;
  // Indexed by EdgeTypeId and column.
  std::vector<std::vector<absl::flat_hash_set<absl::string_view>>> known_texts_;
};

}  // namespace

RoutedRecords route_records(const Store& store, std::span<const ReplayedEpoch> epochs,
                            std::uint32_t shard_count) {
  RoutedRecords output{epochs, std::vector<RoutedRecords::Shard>(shard_count)};
  RecordRouter router(store, output);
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
