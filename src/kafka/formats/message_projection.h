// The fields of a message that some expression reads, and their conversion from JSON. A business
// event has many more, and building maps costs more than parsing.
// Threads: one, as a Value.
#pragma once

#include <simdjson.h>

#include <string>
#include <vector>

#include "cypher/value/value.h"

namespace epochgraph {

class MessageProjection {
 public:
  // The result is valid until the next call on this object.
  MessageProjection& add_field(std::string_view name);
  void select_whole_value() { is_whole_ = true; }
  static const MessageProjection& get_whole();
  // Returns nullptr if no expression reads the field.
  const MessageProjection* find_field(std::string_view name) const;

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
