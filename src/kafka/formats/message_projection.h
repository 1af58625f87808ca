// The fields of a message that some expression reads, and their conversion from JSON. A business
// event has many more, and building maps costs more than parsing.
// Threads: one, as a Value.
#pragma once

#include <simdjson.h>

#include <optional>
#include <string>
#include <vector>

#include "cypher/value/value.h"

namespace epochgraph {

class MessageProjection {
 public:
  // The result is valid until the next call on this object.
  MessageProjection& add_field(std::string_view name);
  void select_whole_value() { is_whole_ = true; }
  bool is_whole() const { return is_whole_; }
  static const MessageProjection& get_whole();
  // Returns nullptr if no expression reads the field.
  const MessageProjection* find_field(std::string_view name) const;

  // Builds the map of the selected fields, without sorting. `convert_field(name, projection)`
  // returns nullopt for an absent one. Requires !is_whole(). Throws ErrorException.
  template <typename Function>
  Value build_selected_map(const Function& convert_field) const {
    std::vector<MapEntry> entries;
    entries.reserve(fields_.size());
    std::size_t byte_count = 0;
    for (const MessageProjection& field : fields_) {
      std::optional<Value> value = convert_field(std::string_view(field.name_), field);
      if (!value) continue;
      check_value_size(byte_count += value->get_byte_size());
      entries.emplace_back(field.name_, *std::move(value));
    }
    return Value::make_map(std::move(entries));
  }

  // Omits a selected field that `json` lacks. Throws ErrorException.
  Value convert_json(simdjson::dom::element json) const;

 private:
  std::string name_;
  bool is_whole_ = false;
  std::vector<MessageProjection> fields_;  // Sorted by name, so that no map needs sorting.
};

// These fail as soon as the value exceeds the limit of size.
class ListBuilder {
 public:
  void add_element(Value element) {
    check_value_size(byte_count_ += element.get_byte_size());
    elements_.push_back(std::move(element));
  }
  Value build_list() && { return Value::make_list(std::move(elements_)); }

 private:
  std::vector<Value> elements_;
  std::size_t byte_count_ = 0;
};

class MapBuilder {
 public:
  // Of repeated names, the last counts. Fails unless `name` is UTF-8.
  void add_entry(std::string_view name, Value value);
  Value build_map() && { return Value::make_map(std::move(entries_)); }

 private:
  std::vector<MapEntry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace epochgraph
