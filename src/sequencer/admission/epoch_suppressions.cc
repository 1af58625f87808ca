#include "sequencer/admission/epoch_suppressions.h"

#include "model/suppression.h"

namespace epochgraph {

std::vector<std::uint32_t> EpochSuppressions::add_batch(std::string_view records) {
  has_suppressions_ = has_suppressions_ || has_suppression(records);
  if (!has_suppressions_) return {};
  std::vector<std::uint32_t> record_indexes;
  const auto is_suppressed = [&](const NodeReference& node) {
    return keys_.contains(make_suppression_key(node));
  };
  Record record;
  ByteReader reader(records);
  for (std::uint32_t index = 0; !reader.is_at_end(); ++index) {
    if (!decode_record_for_routing(reader.read_string(), record)) continue;
    if (record.operation == Operation::kDeleteNode && is_suppression(record)) {
      keys_.insert(make_suppression_key(record.node));
    } else if (is_upsert(record.operation) &&
               (is_suppressed(record.node) ||
                (record.is_edge_operation() && is_suppressed(record.target)))) {
      record_indexes.push_back(index);
    }
  }
  return record_indexes;
}

}  // namespace epochgraph
