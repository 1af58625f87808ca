#include "tools/recovery/used_edge_ids.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "model/record.h"

namespace epochgraph {
namespace {

// `import` chooses no number from here on. A producer's greater ids would leave it none to choose.
constexpr std::int64_t kEndOfRowNumbers = std::int64_t{1} << 53;

}  // namespace

void UsedEdgeIds::add_records(std::string_view records) {
  Record record;
  for (ByteReader reader(records); !reader.is_at_end();) {
    GRAPH_CHECK(decode_record(reader.read_string(), record), "an exported edge is malformed");
    const Scalar& edge_id = record.edge_id;
    std::int64_t id = edge_id.bits;
    const bool is_number = edge_id.type == ScalarType::kInt ||
                           (edge_id.type == ScalarType::kString &&
                            absl::SimpleAtoi({edge_id.text.data(), edge_id.text.size()}, &id));
    if (!is_number || id < 0 || id >= kEndOfRowNumbers) continue;
    ranges_[record.edge_type].add_range({.min_id = id, .max_id = id});
  }
}

std::vector<std::string> UsedEdgeIds::format_reservations(const Schema& schema, Epoch epoch) const {
  std::vector<std::string> names;
  for (const auto& [type, range] : ranges_) {
    const std::string& name = schema.get_edge_type(type).name;
    const auto type_hash = static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size()));
    names.push_back(Reservation{
        range.min_id,
        range.max_id - range.min_id + 1,
        epoch.value,
        {type_hash}}.format_stream_name());
  }
  return names;
}

}  // namespace epochgraph
