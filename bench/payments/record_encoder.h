// Encodes upserts of the payments workload as the binary records of a bulk load.
// Threads: immutable after construction.
#pragma once

#include "bench/payments/event.h"
#include "model/record.h"

namespace epochgraph::bench {

class RecordEncoder {
 public:
  // Throws ErrorException if `schema` lacks a label or an edge type of the workload.
  explicit RecordEncoder(const Schema& schema);

  // Appends the upsert `event` to the record sequence `records`. Throws ErrorException if the
  // schema lacks one of its properties.
  void append_upsert(const Event& event, std::string& records) const;

 private:
  struct ElementLayout {
    LabelId from_label;
    LabelId to_label;
    EdgeTypeId edge_type;
    std::vector<PropertyDefinition> properties;
  };

  std::array<ElementLayout, kElementCount> layouts_;
};

}  // namespace epochgraph::bench
