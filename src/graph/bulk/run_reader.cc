#include "graph/bulk/run_reader.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"

namespace epochgraph::graph_internal {
namespace {

bool is_valid_shape(const RunShape& shape, std::size_t column_count, const Schema& schema) {
  if (shape.label.value >= schema.labels.size()) return false;
  if (shape.list && (shape.list->edge_type.value >= schema.edge_types.size() ||
                     shape.list->direction > EdgeDirection::kIncoming ||
                     shape.list->neighbor_label.value >= schema.labels.size())) {
    return false;
  }
  const auto count = static_cast<std::uint16_t>(shape.get_definitions(schema).size());
  return shape.first_column + get_value_offset(PropertyId(count)) <= column_count;
}

}  // namespace

RunHeader decode_run_header(std::string_view bytes, const Schema& schema) {
  Result<RunHeader> header = decode_from_string<RunHeader>(bytes);
  require_valid_run(header && !header->columns.empty(), "header");
  for (const RunColumn& column : header->columns)
    require_valid_run(column.bit_count <= 64, "column");
  for (const RunShape& shape : header->shapes)
    require_valid_run(is_valid_shape(shape, header->columns.size(), schema), "shape");
  header->columns.shrink_to_fit();
  return *std::move(header);
}

[[gnu::always_inline]] inline std::int64_t SegmentReader::read_field(const RunColumn& column) {
  if (column.bit_count == 0) return column.base;
  if (buffered_bit_count_ < column.bit_count) {
    std::uint64_t word = 0;
    std::size_t size = sizeof(word);
    if (fields_.size() >= size) [[likely]] {
      std::memcpy(&word, fields_.data(), sizeof(word));
    } else {
      size = fields_.copy(reinterpret_cast<char*>(&word), size);
      require_valid_run(buffered_bit_count_ + 8 * size >= column.bit_count, "row");
    }
    fields_.remove_prefix(size);
    buffered_bits_ |= __uint128_t{word} << buffered_bit_count_;
    buffered_bit_count_ += 8 * size;
  }
  const std::uint64_t distance =
      static_cast<std::uint64_t>(buffered_bits_) & ~std::uint64_t{0} >> (64 - column.bit_count);
  buffered_bits_ >>= column.bit_count;
  buffered_bit_count_ -= column.bit_count;
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(column.base) + distance);
}

[[gnu::always_inline]] inline Scalar SegmentReader::read_value(std::size_t offset,
                                                               ScalarType type) {
  const std::int64_t field = read_field(columns_[offset]);
  if (type != ScalarType::kString) return {type, field, {}};
  if (field < 0) {
    require_valid_run(~field < std::ssize(header_.texts), "string index");
    return Scalar::make_string(header_.texts[~field]);
  }
  const std::string_view text = texts_.read_raw(static_cast<std::size_t>(field));
  require_valid_run(texts_.is_ok(), "string");
  return Scalar::make_string(text);
}

SegmentReader::Row SegmentReader::read_row() {
  const auto shape_index = static_cast<std::uint64_t>(read_field(header_.columns[kShapeColumn]));
  require_valid_run(shape_index < header_.shapes.size(), "shape index");
  const RunShape& shape = header_.shapes[shape_index];
  columns_ = &header_.columns[shape.first_column];
  definitions_ = &shape.get_definitions(schema_);
  tag_offset_ = kFirstTagOffset;
  Row row{&shape, read_value(kNodeIdOffset, schema_.get_label(shape.label).id_type)};
  if (!shape.list) return row;
  row.neighbor = {static_cast<std::uint64_t>(read_field(columns_[kNeighborLowOffset])),
                  static_cast<std::uint32_t>(read_field(columns_[kNeighborHighOffset])),
                  shape.list->neighbor_label};
  read_edge_id(schema_.get_edge_type(shape.list->edge_type).id_type);
  return row;
}

void SegmentReader::read_edge_id(ScalarType type) {
  uuid_.reset();
  if (type == ScalarType::kString && read_field(columns_[kIsUuidOffset]) != 0) {
    uuid_ = Uuid{static_cast<std::uint64_t>(read_field(columns_[kUuidHighOffset])),
                 static_cast<std::uint64_t>(read_field(columns_[kUuidLowOffset]))};
  } else {
    edge_id_ = read_value(kEdgeIdOffset, type);
  }
}

bool SegmentReader::read_update(PropertyUpdate& update) {
  const std::int64_t tag = read_field(columns_[tag_offset_]);
  if (tag == kEndTag) return false;
  update.property = PropertyId(static_cast<std::uint16_t>(tag / 2));
  const std::size_t offset = get_value_offset(update.property);
  require_valid_run(update.property.value < definitions_->size() && offset > tag_offset_,
                    "property");
  update.value =
      tag % 2 != 0 ? Scalar{} : read_value(offset, (*definitions_)[update.property.value].type);
  tag_offset_ = offset + 1;
  return true;
}

}  // namespace epochgraph::graph_internal
