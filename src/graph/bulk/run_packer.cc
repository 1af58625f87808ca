#include "graph/bulk/run_packer.h"

#include <bit>
#include <cstring>

#include "base/codec.h"
#include "graph/nodes/node_record.h"
#include "model/uuid.h"

namespace epochgraph::graph_internal {
namespace {

// The field's offset in its shape, followed by kSizeBits bits for the size of its value.
using FieldPrefix = std::uint16_t;
constexpr int kSizeBits = 4;
constexpr std::size_t kShapeFieldOffset = 0xFFF;
static_assert(get_value_offset(PropertyId(kMaxPropertyCount)) < kShapeFieldOffset);

// Further distinct strings stay in their buckets.
constexpr std::size_t kMaxTrackedTextCount = 100'000;
// An entry of `text_fields_` and one of RunHeader::texts, while both containers double.
constexpr std::size_t kBytesPerTrackedText = 144;

std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63);
}

std::size_t count_value_bytes(std::int64_t value) {
  return (static_cast<std::size_t>(std::bit_width(encode_zigzag(value) | 1)) + 7) / 8;
}

}  // namespace

RunPacker::RowSizes RunPacker::measure_row(const Record& record) {
  // A shape's index, a tag, and a string's length or index each have at most this many bytes.
  constexpr std::size_t kShapeBytes = sizeof(FieldPrefix) + 4;
  constexpr std::size_t kTagBytes = sizeof(FieldPrefix) + 2;
  constexpr std::size_t kWordBytes = sizeof(FieldPrefix) + 8;
  const auto count_field_bytes = [](const Scalar& value) {
    return value.type == ScalarType::kString ? kWordBytes
                                             : sizeof(FieldPrefix) + count_value_bytes(value.bits);
  };
  RowSizes sizes{kShapeBytes + count_field_bytes(record.node.id) + kTagBytes,
                 record.node.id.text.size()};
  if (record.is_edge_operation()) {
    // The low half of the key of an int id is that id.
    const bool has_hashed_key =
        record.node.id.type == ScalarType::kString || record.target.id.type == ScalarType::kString;
    sizes.field_bytes +=
        count_field_bytes(record.target.id) + (has_hashed_key ? kWordBytes : kTagBytes) +
        (record.edge_id.type == ScalarType::kString ? kTagBytes + 2 * kWordBytes
                                                    : count_field_bytes(record.edge_id));
    sizes.text_bytes =
        std::max(sizes.text_bytes, record.target.id.text.size()) + record.edge_id.text.size();
  }
  for (const auto& [property, value] : record.properties) {
    sizes.add_sizes({kTagBytes + count_field_bytes(value), value.text.size(),
                     value.type == ScalarType::kString ? 1U : 0U});
  }
  return sizes;
}

BuildMemory::Reservation RunPacker::begin_part(const RowSizes& sizes) {
  BuildMemory::Reservation reservation = memory_.reserve_bytes(
      sizes.field_bytes + sizes.text_bytes +
      kBytesPerTrackedText * std::min(sizes.text_count, kMaxTrackedTextCount));
  max_field_bytes_ = sizes.field_bytes;
  // Each value is stored and loaded as a whole word.
  fields_ = std::make_unique_for_overwrite<char[]>(max_field_bytes_ + sizeof(std::uint64_t));
  texts_.reserve(sizes.text_bytes);
  return reservation;
}

[[gnu::always_inline]] inline void RunPacker::add_field(std::size_t offset, std::int64_t value) {
  ranges_[offset == kShapeFieldOffset ? kShapeColumn : first_column_ + offset].include_range(
      {value, value});
  const std::uint64_t bits = encode_zigzag(value);
  const std::size_t size = count_value_bytes(value);
  const auto prefix = static_cast<FieldPrefix>(offset << kSizeBits | size);
  char* const field = fields_.get() + field_bytes_;
  field_bytes_ += sizeof(prefix) + size;
  GRAPH_CHECK(field_bytes_ <= max_field_bytes_, "the fields exceed {} bytes", max_field_bytes_);
  std::memcpy(field, &prefix, sizeof(prefix));
  std::memcpy(field + sizeof(prefix), &bits, sizeof(bits));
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
  add_field(kShapeFieldOffset, static_cast<std::int64_t>(shape_index));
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
  extents_.back() = {bucket, extents_.back().row_count + 1, field_bytes_, texts_.size()};
  ++header_.row_count;
}

std::size_t RunPacker::find_or_add_shape(RunShape shape) {
  const std::uint64_t list_bits = shape.list ? AdjacencyList::pack_key(*shape.list) + 1 : 0;
  const auto [entry, is_new] =
      shape_indexes_.try_emplace(list_bits << 16 | shape.label.value, header_.shapes.size());
  if (is_new) {
    shape.first_column = static_cast<std::uint32_t>(ranges_.size());
    const auto count = static_cast<std::uint16_t>(shape.get_definitions(schema_).size());
    const std::size_t column_count = ranges_.size() + get_value_offset(PropertyId(count));
    const BuildMemory::Reservation reservation = memory_.reserve_bytes(
        column_count > ranges_.capacity() ? 2 * column_count * sizeof(CellRange) : 0);
    ranges_.resize(column_count);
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
  if (is_new) {
    if (text_fields_.size() > kMaxTrackedTextCount) text_fields_.erase(entry);
    return add_value(offset, value);
  }
  if (entry->second == 0) {
    entry->second = ~std::ssize(header_.texts);
    header_.texts.push_back(value.text);
  }
  add_field(offset, entry->second);
}

std::string RunPacker::encode_fields(std::string_view fields, std::size_t max_bytes) const {
  std::string bytes;
  bytes.reserve(max_bytes + sizeof(std::uint64_t));
  ByteWriter writer(bytes);
  std::uint64_t word = 0;
  unsigned used_bit_count = 0;
  std::size_t first_column = 0;
  for (const char* field = fields.data(); field != fields.data() + fields.size();) {
    FieldPrefix prefix = 0;
    std::uint64_t bits = 0;
    std::memcpy(&prefix, field, sizeof(prefix));
    std::memcpy(&bits, field + sizeof(prefix), sizeof(bits));
    const std::size_t size = prefix % (1U << kSizeBits);
    const std::size_t offset = prefix >> kSizeBits;
    field += sizeof(prefix) + size;
    bits &= ~std::uint64_t{0} >> (64 - 8 * size);
    const std::uint64_t value = bits >> 1 ^ -(bits & 1);
    if (offset == kShapeFieldOffset) first_column = header_.shapes[value].first_column;
    const RunColumn& column =
        header_.columns[offset == kShapeFieldOffset ? kShapeColumn : first_column + offset];
    const std::uint64_t distance = value - static_cast<std::uint64_t>(column.base);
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

std::size_t RunPacker::compute_max_row_bytes() const {
  std::size_t max_bit_count = 0;
  std::size_t end_column = header_.columns.size();
  for (auto shape = header_.shapes.rbegin(); shape != header_.shapes.rend(); ++shape) {
    std::size_t bit_count = header_.columns[kShapeColumn].bit_count;
    while (end_column > shape->first_column) bit_count += header_.columns[--end_column].bit_count;
    max_bit_count = std::max(max_bit_count, bit_count);
  }
  return (max_bit_count + 7) / 8;
}

RunPart RunPacker::take_part() {
  // The columns, and the encoded header while its buffer doubles.
  std::size_t header_bytes = ranges_.size() * 4 * sizeof(RunColumn);
  for (const std::string_view text : header_.texts) header_bytes += 3 * (text.size() + 2);
  const BuildMemory::Reservation header_reservation = memory_.reserve_bytes(header_bytes);
  header_.columns.reserve(ranges_.size());
  for (const CellRange& range : ranges_) {
    const std::uint64_t span =
        static_cast<std::uint64_t>(range.max) - static_cast<std::uint64_t>(range.min);
    const auto bit_count = static_cast<std::uint8_t>(std::bit_width(span));
    header_.columns.push_back(range.is_empty() ? RunColumn{} : RunColumn{range.min, bit_count});
  }
  const std::size_t max_row_bytes = compute_max_row_bytes();
  // A field has at least 3 bytes in `fields_`, and at most 8 in a segment.
  const auto count_max_bytes = [&](std::size_t row_count, std::size_t field_bytes) {
    return std::min(row_count * max_row_bytes, field_bytes / 3 * 8);
  };
  // One bucket may have all rows, and its fields are copied once.
  const BuildMemory::Reservation reservation =
      memory_.reserve_bytes(2 * count_max_bytes(header_.row_count, field_bytes_) + texts_.size());
  RunPart part{std::vector<std::string>(kLoadBucketCount)};
  BucketExtent previous;
  for (const BucketExtent& extent : extents_) {
    const std::size_t field_bytes = extent.field_end - previous.field_end;
    const std::string fields = encode_fields({fields_.get() + previous.field_end, field_bytes},
                                             count_max_bytes(extent.row_count, field_bytes));
    const std::string_view texts =
        std::string_view(texts_).substr(0, extent.text_end).substr(previous.text_end);
    std::string& piece = part.buckets[extent.bucket];
    constexpr std::size_t kMaxLengthBytes = 3 * 5;
    piece.reserve(fields.size() + texts.size() + kMaxLengthBytes);
    ByteWriter writer(piece);
    encode_value(writer, RunSegment{extent.row_count, fields, texts});
    previous = extent;
  }
  part.buckets[kHeaderBucket] = encode_to_string(std::exchange(header_, {}));
  ranges_.assign(1, {});
  shape_indexes_.clear();
  text_fields_.clear();
  fields_.reset();
  field_bytes_ = 0;
  std::string().swap(texts_);
  extents_.clear();
  return part;
}

}  // namespace epochgraph::graph_internal
