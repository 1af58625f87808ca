// For tests: seeded random records, catalog changes and scan parameters over a small id space.
#pragma once

#include <algorithm>
#include <limits>
#include <random>
#include <set>

#include "graph/test_schema_changes.h"
#include "model/suppression.h"

namespace epochgraph::graph_test {

class RandomWorkload {
 public:
  RandomWorkload(std::uint64_t seed, std::uint32_t partition_count)
      : random_(seed), catalog_(make_catalog(make_schema_json(false), partition_count)) {
    node_count_ = choose_from<std::size_t>({3, 12, 60, 600});
    edge_id_count_ = choose_from<std::size_t>({2, 30, 2000});
    has_increasing_edge_ids_ = choose_one_in(2);
    has_wide_edge_ids_ = seed % 2 == 1;
    node_delete_period_ = choose_from<std::size_t>({15, 200, 5000});
  }

  std::size_t choose_index(std::size_t count) { return random_() % count; }
  bool choose_one_in(std::size_t count) { return choose_index(count) == 0; }
  template <typename T>
  T choose_from(const std::vector<T>& values) {
    return values[choose_index(values.size())];
  }

  // Adds merge rules, suppress_for, if_exists, TTL changes and drops. Some records then have
  // dropped properties or edge types, or lack a version, like those that are in flight during a
  // change.
  void enable_schema_changes() { has_schema_changes_ = catalog_.has_suppressions = true; }

  const Catalog& get_catalog() const { return catalog_; }
  void set_catalog(Catalog catalog) { catalog_ = std::move(catalog); }
  TimestampMs get_timestamp() const { return timestamp_; }

  // Advances the time, and returns true if it also changed the catalog.
  bool begin_epoch(Epoch epoch) {
    timestamp_ += static_cast<TimestampMs>(1 + choose_index(10));
    const Catalog old = catalog_;
    if (has_schema_changes_) {
      if (epoch.value % 40 < 20) catalog_ = change_schema_randomly(random_, catalog_);
    } else if (choose_one_in(25)) {
      catalog_ = *apply_schema(catalog_, *parse_schema_json(make_schema_json(true)));
    }
    if (choose_one_in(60) && !catalog_.replicated_properties.empty())
      catalog_.replicated_properties.pop_back();
    if (choose_one_in(5)) change_splits(epoch);
    if (catalog_ == old) return false;
    catalog_.version = epoch;
    return true;
  }

  // As a leader does in the epoch of `record`. Returns true if it changed the catalog.
  bool undo_split_if_deleted(const Record& record, Epoch epoch) {
    if (record.operation != Operation::kDeleteNode) return false;
    const NodeKey key = catalog_.make_key(record.node.label, record.node.id);
    const auto has_key = [&](const SplitNode& node) { return node.key == key; };
    if (key == catalog_.merging_node) catalog_.merging_node.reset();
    std::vector<SplitNode> splits = catalog_.split_nodes.get_nodes();
    if (std::erase_if(splits, has_key) == 0) return false;
    catalog_.split_nodes = SplitNodeSet(std::move(splits));
    catalog_.version = epoch;
    return true;
  }

  // Node 0 of each label is a hub.
  NodeReference choose_node(LabelId label) {
    const std::size_t number = choose_one_in(2) ? 0 : choose_index(node_count_);
    return {label, make_id(catalog_.schema.get_label(label).id_type, number)};
  }

  EdgeTypeId choose_edge_type(const Schema& schema) {
    const EdgeTypeId type(choose_index(schema.edge_types.size()));
    return schema.get_edge_type(type).is_dropped ? choose_edge_type(schema) : type;
  }

  Scalar choose_edge_id(ScalarType type) {
    return make_edge_id(type, choose_index(edge_id_count_));
  }

  Record make_record() {
    const Schema& schema = catalog_.schema;
    Record record;
    record.node = choose_node(LabelId(choose_index(schema.labels.size())));
    if (choose_one_in(node_delete_period_)) {
      record.operation = Operation::kDeleteNode;
      if (has_schema_changes_ && choose_one_in(2))
        record.properties.push_back(
            {kSuppressionProperty,
             Scalar::make_int(choose_one_in(100) ? kEndlessSuppressionMs
                                                 : choose_from<std::int64_t>({1, 8, 40}))});
    } else if (choose_one_in(5)) {
      record.operation = Operation::kUpsertNode;
      add_properties(schema.get_label(record.node.label).properties, std::nullopt, record);
    } else if (!edges_.empty() && choose_one_in(3)) {
      record = choose_one_in(4) ? edges_.back() : choose_from(edges_);
      finish_edge(choose_one_in(2), record);
    } else {
      record.edge_type = choose_edge_type(schema);
      const EdgeTypeDefinition& type = schema.get_edge_type(record.edge_type);
      const EndpointPair endpoints = choose_from(type.endpoints);
      record.node = choose_node(endpoints.from);
      record.target = choose_node(endpoints.to);
      record.edge_id = choose_new_edge_id(type.id_type);
      edges_.push_back(record);
      finish_edge(choose_one_in(20), record);
    }
    if (has_schema_changes_ && is_upsert(record.operation) && choose_one_in(4))
      make_conditional(record);
    return record;
  }

  Scalar choose_value(ScalarType type) {
    const auto small = static_cast<std::int64_t>(choose_index(12)) - 3;
    switch (type) {
      case ScalarType::kInt:
        if (!choose_one_in(20)) return Scalar::make_int(small * (timestamp_ - kFirstTimestamp));
        return Scalar::make_int(
            choose_from<std::int64_t>({Limits::min(), Limits::max(), 0, std::int64_t{1} << 57}));
      case ScalarType::kFloat:
        return Scalar::make_float(
            choose_from<double>({0.0, -0.0, 1.5, -2.5, 1e300, NAN, -HUGE_VAL, HUGE_VAL}));
      case ScalarType::kBool:
        return Scalar::make_bool(choose_one_in(2));
      case ScalarType::kTimestamp:
        return Scalar::make_timestamp(timestamp_ + 10 * small - 20);
      default:
        if (choose_one_in(3000)) return make_text(std::string(300'000, 'x'));
        // These values go out of use, so their dictionary codes are reused.
        if (choose_one_in(4)) return make_text(fmt::format("time {}", timestamp_ / 8 - small));
        // Around kMaxUndoTextBytes and kMaxCopiedTextBytes.
        if (choose_one_in(4)) {
          return make_text(std::string(choose_from<std::size_t>({16, 17, 256, 257}),
                                       static_cast<char>('a' + choose_index(3))));
        }
        return make_text(choose_from<std::string>(
            {"", "a", "b\xff", "long prefix 1", "long prefix 2", std::string("a\0", 2)}));
    }
  }

  ValueRange choose_range(ScalarType type) {
    if (choose_one_in(3)) return ValueRange::make_equal(choose_value(type));
    return {choose_one_in(3) ? Scalar{} : choose_value(type),
            choose_one_in(2) ? Scalar{} : choose_value(type), choose_one_in(2), choose_one_in(2)};
  }

  // Of a wide type, only the first and last few properties get values.
  PropertyId choose_property(std::size_t property_count) {
    const std::size_t index = choose_index(std::min<std::size_t>(property_count, 6));
    return PropertyId(choose_one_in(50) ? property_count - 1 - index : index);
  }

 private:
  using Limits = std::numeric_limits<std::int64_t>;
  static constexpr TimestampMs kFirstTimestamp = 1'800'000'000'000;

  // A block holds only 8 rows of WIDE, so its lists become deep trees.
  static std::string make_schema_json(bool is_extended) {
    std::string wide_properties = R"("w": "int")";
    for (int index = 0; index < 250; ++index)
      wide_properties += fmt::format(R"(, "w{}": "timestamp")", index);
    const auto extend = [&](const char* text) { return is_extended ? text : ""; };
    return fmt::format(
        R"({{"nodes": {{
          "A": {{"id": "int", "props": {{"t": "timestamp", "s": "string", "f": "float", "i": "int" {}}},
                 "index": ["t", "s" {}]}},
          "B": {{"id": "string", "props": {{"b": "bool", "s": "string"}}, "index": ["b" {}]}} {}}},
        "edges": {{
          "PLAIN": {{"endpoints": [["A", "A"], ["B", "A"] {}], "props": {{"t": "timestamp" {}}}}},
          "EXPIRING": {{"endpoints": [["A", "B"]], "id": "int", "props": {{"t": "timestamp", "i": "int", "b": "bool", "s": "string"}},
                       "ttl": {{"property": "t", "duration": "PT0.05S"}}}},
          "TEXT": {{"endpoints": [["B", "B"]], "id": "string", "props": {{"s": "string", "f": "float" {}}}}},
          "WIDE": {{"endpoints": [["B", "A"]], "id": "int", "props": {{{}}}}} {}}}}})",
        extend(R"(, "n": "int")"), extend(R"(, "f", "i", "n")"), extend(R"(, "s")"),
        extend(R"(, "C": {"id": "int", "props": {"i": "int"}, "index": ["i"]})"),
        extend(R"(, ["A", "C"])"), extend(R"(, "s": "string", "i": "int")"),
        extend(R"(, "t": "timestamp")"), wide_properties,
        extend(R"(, "LATE": {"endpoints": [["C", "A"]], "id": "int", "props": {"i": "int"}})"));
  }

  Scalar make_text(std::string text) {
    return Scalar::make_string(*texts_.insert(std::move(text)).first);
  }

  Scalar make_id(ScalarType type, std::size_t number) {
    if (type == ScalarType::kNull) return {};
    if (type == ScalarType::kString && number % 3 == 0) {
      // Some of these UUIDs are not canonical, or have the fourth group that cannot be packed.
      constexpr std::array kGroups{"8000", "bfff", "0000", "e5a7", "A000"};
      return make_text(fmt::format("{:08x}-0000-4000-{}-{:012x}", number,
                                   kGroups[number % kGroups.size()], number / 30));
    }
    if (type == ScalarType::kString)
      return make_text(number == 1 ? "" : fmt::format("id-{:0{}}", number, number == 2 ? 300 : 1));
    if (number == 1 || number == 2)
      return Scalar::make_int(number == 1 ? Limits::max() : Limits::min());
    return Scalar::make_int(static_cast<std::int64_t>(number));
  }

  // Edges with wide ids are stored in time order.
  Scalar make_edge_id(ScalarType type, std::size_t number) {
    const bool is_wide = has_wide_edge_ids_ && type == ScalarType::kInt && number % 32 > 2;
    return make_id(type, is_wide ? mix_bits(number) : number);
  }

  // Increasing ids arrive slightly out of order, and some repeat.
  Scalar choose_new_edge_id(ScalarType type) {
    if (has_increasing_edge_ids_) return make_edge_id(type, 3 + edges_.size() + choose_index(4));
    return choose_one_in(4) ? make_edge_id(type, 5 * edges_.size()) : choose_edge_id(type);
  }

  void add_properties(const std::vector<PropertyDefinition>& definitions,
                      std::optional<PropertyId> required, Record& record) {
    std::set<PropertyId> properties;
    if (required) properties.insert(*required);
    for (std::size_t count = choose_index(4); count > 0; --count) {
      const PropertyId property = choose_property(definitions.size());
      const PropertyDefinition& definition = definitions[property.value];
      if (!definition.is_hidden() || definition.is_dropped) properties.insert(property);
      if (definition.merge_rule == MergeRule::kLatestBy && !choose_one_in(10))
        properties.insert(definition.order_property);
    }
    for (const PropertyId property : properties) {
      record.properties.push_back(
          {property, choose_one_in(6) ? Scalar{} : choose_value(definitions[property.value].type)});
    }
  }

  // The leader demotes an index before a conditional upsert updates it.
  void make_conditional(Record& record) {
    record.is_conditional = true;
    const auto removed =
        std::ranges::remove_if(record.properties, [&](const PropertyUpdate& update) {
          return record.is_edge_operation()
                     ? choose_one_in(3)
                     : catalog_.is_copied(record.node.label, update.property);
        });
    record.properties.erase(removed.begin(), removed.end());
  }

  void finish_edge(bool is_delete, Record& record) {
    record.operation = is_delete ? Operation::kDeleteEdge : Operation::kUpsertEdge;
    const EdgeTypeDefinition& type = catalog_.schema.get_edge_type(record.edge_type);
    if (is_delete) return;
    const auto time =
        std::ranges::find(type.properties, ScalarType::kTimestamp, &PropertyDefinition::type);
    std::optional<PropertyId> required;
    if (type.ttl || (time != type.properties.end() && !choose_one_in(has_wide_edge_ids_ ? 8 : 2)))
      required = PropertyId(time - type.properties.begin());
    add_properties(type.properties, required, record);
  }

  // Prepares a node, or cuts some over whether or not the replicas are ready, or abandons one.
  void change_splits(Epoch epoch) {
    const NodeReference node = choose_node(LabelId(choose_index(catalog_.schema.labels.size())));
    const NodeKey key = catalog_.make_key(node.label, node.id);
    std::vector<SplitNode> splits = catalog_.split_nodes.get_nodes();
    const auto found = std::ranges::lower_bound(splits, key, {}, &SplitNode::key);
    if (found == splits.end() || found->key != key) {
      splits.insert(found, {key, epoch, Epoch()});
    } else if (found->cutover_epoch == Epoch() && choose_one_in(3)) {
      splits.erase(found);
    } else if (found->cutover_epoch == Epoch()) {
      for (SplitNode& split : splits) {
        if (split.cutover_epoch == Epoch() && (split.key == key || choose_one_in(3)))
          split.cutover_epoch = epoch;
      }
    }
    catalog_.split_nodes = SplitNodeSet(std::move(splits));
  }

  std::mt19937_64 random_;
  Catalog catalog_;
  TimestampMs timestamp_ = kFirstTimestamp;
  std::size_t node_count_;
  std::size_t edge_id_count_;
  bool has_increasing_edge_ids_;
  bool has_wide_edge_ids_;
  bool has_schema_changes_ = false;
  std::size_t node_delete_period_;
  std::set<std::string> texts_;
  std::vector<Record> edges_;
};

}  // namespace epochgraph::graph_test
