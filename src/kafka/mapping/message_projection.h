// Converts JSON to a Value that has only the fields which some expression reads. A business event
// has many more, and building maps costs more than parsing.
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

  // Omits a selected field that `json` lacks. Throws ErrorException.
  Value convert_json(simdjson::dom::element json) const;

 private:
  std::string name_;
  bool is_whole_ = false;
  std::vector<MessageProjection> fields_;  // Sorted by name, so that no map needs sorting.
};

}  // namespace epochgraph
