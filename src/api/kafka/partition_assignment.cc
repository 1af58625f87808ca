#include "api/kafka/partition_assignment.h"

#include <simdjson.h>

#include "base/time.h"

namespace epochgraph {
namespace {

// The suppression must outlast the lag of one consumer behind another.
constexpr std::int64_t kMinSuppressionMs = std::chrono::hours(24) / 1ms;

bool is_order_dependent(simdjson::dom::element entry) {
  std::string_view text;
  if (entry["op"].get(text) != simdjson::SUCCESS || text != "delete_node") return false;
  if (entry["suppress_for"].get(text) != simdjson::SUCCESS) return true;
  const Result<std::int64_t> duration_ms = parse_duration_ms(text);
  return !duration_ms || *duration_ms < kMinSuppressionMs;
}

}  // namespace

PartitionOffsets PartitionAssignment::mask_offsets(PartitionOffsets offsets) const {
  for (std::size_t partition = 0; partition < offsets.size(); ++partition) {
    if (!has_partition(partition)) offsets[partition] = 0;
  }
  return offsets;
}

bool needs_timestamp_order(const SourceDefinition& definition) {
  simdjson::dom::parser parser;
  simdjson::dom::array entries;
  return parser.parse(definition.mapping).get(entries) != simdjson::SUCCESS ||
         std::any_of(entries.begin(), entries.end(), is_order_dependent);
}

}  // namespace epochgraph
