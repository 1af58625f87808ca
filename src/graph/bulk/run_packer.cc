#include "graph/bulk/run_packer.h"

#include <bit>

#include "base/codec.h"
#include "graph/nodes/node_record.h"
#include "model/uuid.h"

namespace epochgraph::graph_internal {

[[gnu::always_inline]] inline void RunPacker::add_field(std::size_t offset, std::int64_t value) {
  ranges_[first_column_ + offset].include_range({value, value});
  fields_.push_back({value, first_column_ + offset});
}

void RunPacker::add_node(std::size_t bucket, const Record& record) {
  begin_row(record.node, std::nullopt);
  end_row(bucket, record);
}

void RunPacker::add_half_edge(std::size_t bucket, const Record& record, EdgeDirection direction,
                              const NodeKey& neighbor) {
  begin_row(direction == EdgeDirection::kOutgoing ? record.node : record.target,
            AdjacencyKey{record.edge_type, direction, neighbor.label});
  add_field(kNeighborLowOffset, static_cast<std::int64_t>(neighbor.low));
  add_field(kNeighborHighOffset, neighbor.high);
  add_edge_id(record.edge_id);
  end_row(bucket, record);
}

void RunPacker::add_edge_id(const Scalar& id) {
  if (id.type != ScalarType::kString) return add_field(kEdgeIdOffset, id.bits);
  const std::optional<Uuid> uuid = parse_uuid(id.text);
  add_field(kIsUuidOffset, uuid ? 1 : 0);
  if (!uuid) return add_value(kEdgeIdOffset, id);
  add_field(kUuidHighOffset, static_cast<std::int64_t>(uuid->high));
  add_field(kUuidLowOffset, static_cast<std::int64_t>(uuid->low));
}

void RunPacker::begin_row(const NodeReference& node, std::optional<AdjacencyKey> list) {
  const std::size_t shape_index = find_or_add_shape({node.label, list});
  first_column_ = 0;
  add_field(kShapeColumn, static_cast<std::int64_t>(shape_index));
  first_column_ = header_.shapes[shape_index].first_column;
  add_value(kNodeIdOffset, node.id);
}

void RunPacker::end_row(std::size_t bucket, const Record& record) {
  std::size_t tag_offset = kFirstTagOffset;
  for (const auto& [property, value] : record.properties) {
    add_field(tag_offset, 2 * property.value + (value.is_null() ? 1 : 0));
    if (!value.is_null()) add_property_value(get_value_offset(property), value);
    tag_offset = get_value_offset(property) + 1;
  }
  add_field(tag_offset, kEndTag);
  if (extents_.empty() || extents_.back().bucket != bucket) extents_.emplace_back();
  extents_.back() = {bucket, extents_.back().row_count + 1, fields_.size(), texts_.size()};
  ++header_.row_count;
}

std::size_t RunPacker::find_or_add_shape(RunShape shape) {
  const std::uint64_t list_bits = shape.list ? AdjacencyList::pack_key(*shape.list) + 1 : 0;
  const auto [entry, is_new] =
      shape_indexes_.try_emplace(list_bits << 16 | shape.label.value, header_.shapes.size());
  if (is_new) {
    shape.first_column = static_cast<std::uint32_t>(ranges_.size());
    const auto count = static_cast<std::uint16_t>(shape.get_definitions(schema_).size());
    ranges_.resize(ranges_.size() + get_value_offset(PropertyId(count)));
    header_.shapes.push_back(shape);
  }
  return entry->second;
}

void RunPacker::add_value(std::size_t offset, const Scalar& value) {
  if (value.type != ScalarType::kString) return add_field(offset, value.bits);
  add_field(offset, std::ssize(value.text));
  texts_ += value.text;
}

// A string enters the header at its second occurrence, so unique strings stay in their buckets.
void RunPacker::add_property_value(std::size_t offset, const Scalar& value) {
  if (value.type != ScalarType::kString || value.text.size() > kMaxCopiedTextBytes)
    return add_value(offset, value);
  const auto [entry, is_new] = text_fields_.try_emplace(value.text, 0);
  if (is_new) return add_value(offset, value);
  if (entry->second == 0) {
    entry->second = ~std::ssize(header_.texts);
    header_.texts.push_back(value.text);
  }
  add_field(offset, entry->second);
}

std::string RunPacker::encode_fields(std::span<const Field> fields) const {
  std::string bytes;
  ByteWriter writer(bytes);
  std::uint64_t word = 0;
  unsigned used_bit_count = 0;
  for (const Field& field : fields) {
    const RunColumn& column = header_.columns[field.column];
    const std::uint64_t distance =
        static_cast<std::uint64_t>(field.value) - static_cast<std::uint64_t>(column.base);
    word |= distance << used_bit_count;
    if (used_bit_count + column.bit_count >= 64) {
      writer.write_fixed(word);
      word = distance >> 1 >> (63 - used_bit_count);
    }
    used_bit_count = (used_bit_count + column.bit_count) % 64;
  }
  writer.write_fixed(word);
  bytes.resize(bytes.size() - (64 - used_bit_count) / 8);
  return bytes;
}

RunPart RunPacker::take_part() {
  if (extents_.empty()) return {};
  for (const CellRange& range : ranges_) {
    const std::uint64_t span =
        static_cast<std::uint64_t>(range.max) - static_cast<std::uint64_t>(range.min);
    const auto bit_count = static_cast<std::uint8_t>(std::bit_width(span));
    header_.columns.push_back(range.is_empty() ? RunColumn{} : RunColumn{range.min, bit_count});
  }
  RunPart part{std::vector<std::string>(kLoadBucketCount)};
  BucketExtent previous;
  for (const BucketExtent& extent : extents_) {
    const std::string fields =
        encode_fields(std::span(fields_).first(extent.field_end).subspan(previous.field_end));
    const std::string_view texts =
        std::string_view(texts_).substr(0, extent.text_end).substr(previous.text_end);
    part.buckets[extent.bucket] = encode_to_string(RunSegment{extent.row_count, fields, texts});
    previous = extent;
  }
  part.buckets[kHeaderBucket] = encode_to_string(std::exchange(header_, {}));
  ranges_.assign(1, {});
  shape_indexes_.clear();
  text_fields_.clear();
  fields_.clear();
  texts_.clear();
  extents_.clear();
  return part;
}

}  // namespace epochgraph::graph_internal
